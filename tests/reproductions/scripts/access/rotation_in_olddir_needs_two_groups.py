"""1316. A grouped log's rotation in `attic` needs a second group, because a source without a group covers that
directory.

In the control, the group's `paths` have that directory.
"""

import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    sources = format_source("pay/*.log", "payments") + format_source("pay/attic/*.log", "payments") * is_control
    with Cluster({"n1": sources + format_source("**/*.log")}) as cluster:
        cluster.add_user("limited", "payments")
        cluster.append_log("n1", "pay/attic/app.log.1", format_events(time.time() - 200, 5, "charged"))
        cluster.append_log("n1", "pay/app.log", format_events(time.time() - 100, 5, "charged"))
        cluster.start_agents()
        lines, summary = cluster.run_query("limited", "search", "charged")
        return len(lines) == 10 and summary[
            "status"
        ] == "complete", f"a user of `payments` gets {len(lines)} of 10 lines, {summary['status']}"


run_check(check)
