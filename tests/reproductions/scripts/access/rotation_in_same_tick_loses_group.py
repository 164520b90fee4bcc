"""1852. A logger writes its last line, renames `pay.log` to `pay-1.log` and creates `pay.log`, while the agent is
stopped.

The control waits 50 ms between the last line and the rename. Each of 20 directories has one such rotation.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, run_check

DIRECTORY_COUNT = 20


def check(is_control):
    with Cluster({"n1": format_source("*/pay.log", "payments") + format_source("*/*.log")}) as cluster:
        cluster.add_user("limited", "default")
        now = time.time()
        cluster.append_log("n1", "web/app.log", format_events(now - 100, 5, "public"))
        cluster.start_agents()
        cluster.stop_agent("n1")
        for index in range(DIRECTORY_COUNT):
            path = cluster.append_log(
                "n1", f"shop{index}x/pay.log", format_events(now - 900 + index * 10, 5, "confidential")
            )
            time.sleep(0.05 if is_control else 0)
            os.rename(path, path.replace("pay.log", "pay-1.log"))
            cluster.append_log("n1", f"shop{index}x/pay.log", format_events(now - 500 + index * 10, 5, "confidential"))
            time.sleep(0.013)
        cluster.start_agent("n1")
        assert len(cluster.run_query("admin", "search", "confidential", "-n", "all")[0]) == DIRECTORY_COUNT * 10
        lines, _ = cluster.run_query("limited", "search", "confidential", "-n", "all")
        paths = {line["path"] for line in lines}
        return (
            not lines,
            f"a user of `default` reads {len(paths)} of {DIRECTORY_COUNT} rotations of `payments` ({len(lines)} lines)",
        )


run_check(check)
