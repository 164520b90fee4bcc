#!/usr/bin/env python3
"""`--step 12h` aligns all buckets to the UTC offset at the window's end, so earlier ones start at 01:00 and 13:00.

With --control, the window ends before the offset changes.
"""
import datetime

from cluster_harness import Cluster, format_event, run_check


def check_buckets(is_control):
    with Cluster(["shop"]) as cluster:
        cluster.append_log("shop", format_event(datetime.datetime.fromisoformat("2026-10-23T00:30:00+02:00").timestamp(), "failed"))
        cluster.start_agents()
        window = ["--since", "2026-10-22", "--until", "2026-10-24" if is_control else "2026-10-27"]
        rows, _, _ = cluster.run_query("stats", "--step", "12h", *window, environment={"TZ": "Europe/Berlin"})
    observed, expected = [row["time"] for row in rows], ["2026-10-22T22:00:00.000000Z"]
    return observed == expected, expected, observed


run_check(check_buckets)
