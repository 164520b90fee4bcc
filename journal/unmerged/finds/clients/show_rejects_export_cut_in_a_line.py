#!/usr/bin/env python3
"""`show` prints no record of an export that ends inside a line, as after a full disk or a killed client.

With --control, the export ends after a newline.
"""
import time

from cluster_harness import Cluster, format_event, run_check


def check_show(is_control):
    with Cluster(["shop"]) as cluster:
        cluster.append_log("shop", "".join(format_event(time.time() - 600 + index, f"request {index}") for index in range(100)))
        cluster.start_agents()
        lines = cluster.run_command("search", "*", "-o", "ndjson").stdout.splitlines(keepends=True)
        result = cluster.run_command("show", "-", "-o", "raw", input=b"".join(lines[:90]) + (b"" if is_control else lines[90][:40]))
    observed = {"line_count": len(result.stdout.splitlines()), "exit_code": result.returncode}
    expected = {"line_count": 90, "exit_code": 3}
    return observed == expected, expected, observed


run_check(check_show)
