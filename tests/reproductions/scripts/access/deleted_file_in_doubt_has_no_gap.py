"""1864. The middle rotation of a log of `payments` is in `attic`, where a source of `default` reads it too. It is
deleted.

The control has it beside the live file.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, list_gaps, run_check


def check(is_control):
    with Cluster({"n1": format_source("pay.log", "payments") + format_source("**/*.log")}) as cluster:
        cluster.add_user("limited", "payments")
        now = time.time()
        cluster.append_log("n1", "pay.log.2", format_events(now - 900, 10, "charged"))
        rotation = cluster.append_log(
            "n1", "pay.log.1" if is_control else "attic/pay.log.1", format_events(now - 600, 10, "charged")
        )
        cluster.append_log("n1", "pay.log", format_events(now - 300, 10, "charged"))
        cluster.start_agents()
        before = [gap["reason"] for gap in list_gaps(cluster.run_query("limited", "search", "charged")[1])]
        os.remove(rotation)
        assert list_gaps(cluster.run_query("admin", "search", "charged")[1])
        lines, summary = cluster.run_query("limited", "search", "charged")
        after = [gap["reason"] for gap in list_gaps(summary)]
        return (
            bool(after),
            (
                f"a user of `payments` has the gaps {before} before the deletion, and then {len(lines)} of 30 "
                f"lines, {summary['status']}, with the gaps {after}"
            ),
        )


run_check(check)
