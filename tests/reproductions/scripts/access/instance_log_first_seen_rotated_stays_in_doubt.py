"""1970. An instance log `a-1.log` is created just before the grouped `a.log`, and rotated before the agent starts.
`a-1.log.1` stays closed to its own users, although it is beside a live `a-1.log`.

The control writes one more line, 3 s later, before the rotation.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    with Cluster({"n1": format_source("a.log", "payments") + format_source("*.log")}) as cluster:
        cluster.add_user("developer", "default")
        path = cluster.append_log("n1", "a-1.log", format_events(time.time() - 90, 2, "page"))
        time.sleep(0.05)
        cluster.append_log("n1", "a.log", format_events(time.time() - 100, 2, "card"))
        time.sleep(3)
        if is_control:
            cluster.append_log("n1", "a-1.log", format_events(time.time() - 50, 1, "idle"))
        os.rename(path, f"{path}.1")
        cluster.append_log("n1", "a-1.log", format_events(time.time() - 10, 2, "page"))
        cluster.start_agents()
        assert len(cluster.run_query("admin", "search", "page")[0]) == 4
        lines, summary = cluster.run_query("developer", "search", "page")
        return len(lines) == 4, f"a user of `default` gets {len(lines)} of 4 lines, with the status {summary['status']}"


run_check(check)
