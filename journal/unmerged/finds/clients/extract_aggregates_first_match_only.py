#!/usr/bin/env python3
"""Aggregates and `--fields` take only the first match of `--extract` in a message, while filters take each.

With --control, each message has one match.
"""
import time

from cluster_harness import Cluster, format_event, run_check


def check_extract(is_control):
    messages = ["out of stock SKU-1 x3", "out of stock SKU-2 x4"] if is_control else ["out of stock SKU-1 x3, SKU-2 x4"]
    extract = ["--extract", r"(?<sku>SKU-\d+) x(?<quantity>\d+)"]
    with Cluster(["shop"]) as cluster:
        for index in range(100):
            for message in messages:
                cluster.append_log("shop", format_event(time.time() - 600 + index, message))
        cluster.start_agents()
        rows, _, exit_code = cluster.run_query("values", "sku", *extract)
        (total,), _, _ = cluster.run_query("stats", "--value", "quantity", "--distinct", "sku", *extract)
        lines, summary, _ = cluster.run_query("search", "sku:SKU-2", "--fields", "sku", *extract)
    observed = {
        "values": {row["group"]["sku"]: row["count"] for row in rows}, "sum": total["value"]["sum"], "distinct": total["distinct"],
        "filter_count": summary["count"]["total"], "column_has_value": "SKU-2" in str(lines[0]["fields"]), "exit_code": exit_code,
    }
    expected = {"values": {"SKU-1": 100, "SKU-2": 100}, "sum": 700, "distinct": 2, "filter_count": 100, "column_has_value": True, "exit_code": 0}
    return observed == expected, expected, observed


run_check(check_extract)
