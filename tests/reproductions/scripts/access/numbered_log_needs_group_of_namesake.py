"""1227. The live `jobs/worker1.log` of a source without a group needs the group of `worker.log`, whose rotation it
may be.

In the control, its source states `group = "default"`.
"""

import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    sources = format_source("*.log", "payments") + format_source("jobs/*.log", "default" if is_control else None)
    with Cluster({"n1": sources}) as cluster:
        cluster.add_user("limited", "default")
        cluster.append_log("n1", "worker.log", format_events(time.time() - 100, 5, "charged"))
        cluster.append_log("n1", "jobs/worker1.log", format_events(time.time() - 100, 5, "exported"))
        cluster.start_agents()
        lines, summary = cluster.run_query("limited", "search", "exported")
        return len(lines) == 5 and summary[
            "status"
        ] == "complete", f"a user of `default` gets {len(lines)} of 5 lines, {summary['status']}"


run_check(check)
