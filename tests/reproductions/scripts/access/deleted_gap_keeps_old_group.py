"""1857. A middle rotation is deleted, and then its source gets `group = "payments"`.

The control has the group from the start.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, list_gaps, run_check


def check(is_control):
    def build_sources(group):
        return {"n1": format_source("*.log") + format_source("pay/*.log", group)}

    with Cluster(build_sources("payments" if is_control else None)) as cluster:
        cluster.add_user("default", "default")
        cluster.add_user("payments", "payments")
        now = time.time()
        cluster.append_log("n1", "app.log", format_events(now - 1000, 10, "public"))
        for name, age in (("pay.log.2", 900), ("pay.log.1", 600), ("pay.log", 300)):
            cluster.append_log("n1", f"pay/{name}", format_events(now - age, 10, "charged"))
        cluster.start_agents()
        os.remove(cluster.get_log_path("n1", "pay/pay.log.1"))
        assert cluster.run_query("admin", "search", "charged")[1]["status"] == "partial"
        cluster.write_inventory(build_sources("payments"))
        cluster.reload_agent("n1")
        assert cluster.run_query("admin", "search", "charged")[1]["status"] == "partial"
        _, summary = cluster.run_query("payments", "search", "charged")
        paths = [
            os.path.basename(gap["path"])
            for gap in list_gaps(cluster.run_query("default", "search", "charged")[1])
            if gap.get("path")
        ]
        observation = (
            f"`payments` gets {summary['count']['total']} of 30 lines, {summary['status']}, with "
            f"{len(list_gaps(summary))} gaps; `default` gets the paths {paths}"
        )
        return summary["status"] == "partial" and not paths, observation


run_check(check)
