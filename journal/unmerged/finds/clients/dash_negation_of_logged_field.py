#!/usr/bin/env python3
"""`-.path:/health` is parsed as a phrase, not as `not .path:/health`: an exact 0, and a false `certain` absence.

With --control, the negation is spelled `!.path:/health`.
"""
import time

from cluster_harness import Cluster, format_event, run_check


def check_negation(is_control):
    query = "level:error " + ("!" if is_control else "-") + ".path:/health"
    with Cluster(["shop"]) as cluster:
        start, trace_id = time.time() - 600, "7c2e41d09a3b4c5d8e6f7a8b9c0d1e21"
        cluster.append_log("shop", format_event(start - 9000, "booted"))
        cluster.append_log("shop", format_event(start, "started", trace_id=trace_id, path="/cart"))
        cluster.append_log("shop", format_event(start + 1, "failed", "error", trace_id=trace_id, path="/cart"))
        cluster.append_log("shop", format_event(start + 2, "failed", "error", path="/health"))
        cluster.start_agents()
        _, summary, _ = cluster.run_query("search", query)
        traces, _, _ = cluster.run_query("traces", "{started} and not {" + query + "}")
    observed = {"count": summary["count"]["total"], "absences": [trace["match"] for trace in traces]}
    expected = {"count": 1, "absences": []}
    return observed == expected, expected, {**observed, "notices": summary["notices"]}


run_check(check_negation)
