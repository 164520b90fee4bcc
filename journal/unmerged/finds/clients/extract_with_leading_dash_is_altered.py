#!/usr/bin/env python3
"""The CLI puts a space before an `--extract` regex that starts with a dash, so the regex matches other text.

With --control, the same regex is passed as `--extract=REGEX`.
"""
import time

from cluster_harness import Cluster, format_event, run_check


def check_extract(is_control):
    regex = r"-(?<shard>\d+)"
    with Cluster(["shop"]) as cluster:
        cluster.append_log("shop", format_event(time.time() - 600, "orders-7 has offset -250"))
        cluster.start_agents()
        rows, _, _ = cluster.run_query("values", "shard", *([f"--extract={regex}"] if is_control else ["--extract", regex]))
    observed = [row["group"]["shard"] for row in rows]
    return "7" in observed, "values that include 7", observed


run_check(check_extract)
