#!/usr/bin/env python3
"""`/api/traces?traceID=A&traceID=B` returns a trace and its lines twice if A and B are IDs of one request.

With --control, B is an ID that no line has.
"""
import json
import time

from cluster_harness import Cluster, format_event, run_check


def check_lookup(is_control):
    trace_id, request_id = "7c2e41d09a3b4c5d8e6f7a8b9c0d1e21", "c41b5555aaaa7777"
    with Cluster(["shop"]) as cluster:
        cluster.append_log("shop", format_event(time.time() - 600, "started", trace_id=trace_id, request_id=request_id))
        cluster.start_agents()
        cluster.start_server()
        _, body = cluster.send_request("/api/traces", [("traceID", trace_id), ("traceID", "d52c6666bbbb8888" if is_control else request_id)])
    observed = [trace["traceID"] for trace in json.loads(body)["data"]]
    return observed == [trace_id], [trace_id], observed


run_check(check_lookup)
