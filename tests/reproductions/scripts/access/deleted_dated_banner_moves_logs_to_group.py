"""2024. A deleted log of `payments` had only a banner with two build times. Each later log of `default` with that
banner moves to `payments`: its own users lack its lines in `complete` results, and those of `payments` read them.

In the control, the deleted log has another text. With --levels (1970), the banner's lines have a level.
"""

import os
import sys
import time

from access_cluster import (
    Cluster,
    format_events,
    format_source,
    run_check,
)


def check(is_control):
    banner = "2026-05-01T10:00:00Z build of the server\n2026-05-02T10:00:00Z build of the plugin\n"
    if "--levels" in sys.argv:
        banner = banner.replace(" build", " INFO build")
    with Cluster({"n1": format_source("pay/*.log", "payments") + format_source("web/*.log")}) as cluster:
        cluster.add_user("developer", "default")
        cluster.add_user("accountant", "payments")
        deleted_path = cluster.append_log("n1", "pay/job.log", "no banner\n" if is_control else banner)
        cluster.append_log("n1", "pay/app.log", format_events(time.time() - 100, 2, "card"))
        cluster.start_agents()
        cluster.run_query("admin", "search", "card")
        os.remove(deleted_path)
        cluster.run_query("admin", "search", "card")
        cluster.stop_agent("n1")
        cluster.start_agents()
        for index in range(3):
            cluster.append_log(
                "n1", f"web/job{'ABC'[index]}.log", banner + format_events(time.time() - 50 + 5 * index, 3, "page")
            )
            cluster.run_query("admin", "search", "page")
        assert len(cluster.run_query("admin", "search", "page")[0]) == 9
        lines, summary = cluster.run_query("developer", "search", "page")
        leaked_count = len(cluster.run_query("accountant", "search", "page")[0])
        return len(lines) == 9 and leaked_count == 0, (
            f"a user of `default` gets {len(lines)} of 9 lines, with the status {summary['status']}; "
            f"a user of `payments` gets {leaked_count}"
        )


run_check(check)
