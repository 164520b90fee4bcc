#!/usr/bin/env python3
"""Groups of a Latin-1 log lose their bytes, so two values get rows with one key, also with `-o raw`.

With --control, the log is UTF-8.
"""
import time

from cluster_harness import Cluster, format_time, run_check


def check_groups(is_control):
    with Cluster(["shop"]) as cluster:
        text = "".join(f"{format_time(time.time() - 600)} INFO login user={user}\n" for user in ["M\u00fcller", "M\u00f6ller"])
        cluster.append_log("shop", text.encode("utf-8" if is_control else "latin-1"))
        cluster.start_agents()
        rows, _, _ = cluster.run_query("values", "user")
        raw_rows = cluster.run_command("values", "user", "-o", "raw").stdout.splitlines()
    return rows[0] != rows[1] and raw_rows[0] != raw_rows[1], "two rows that differ", [rows, raw_rows]


run_check(check_groups)
