"""1546. `/api/dependencies` returns the estimates from a sample of the traces as if they were counts, and loses rare
edges.

The control has 24,000 traces instead of 240,000.
"""

import json
import time

from connector_cluster import Cluster, format_event, run_check


def check_behaviour(is_control):
    trace_count, rare_count = (24_000 if is_control else 240_000), 12
    with Cluster(["a", "b"]) as cluster:
        now = time.time()
        caller_lines, callee_lines = [], []
        for index in range(trace_count):
            start, trace_id = (
                now - 3000 + index / 100,
                f"{(index + 1) * 0x9E3779B97F4A7C15 % 2**64:016x}{index + 1:016x}",
            )
            callee = f"refund-{index}" if index % (trace_count // rare_count) == 7 else "payment"
            caller_lines.append(format_event(start, "received", service="gateway", trace_id=trace_id, span_id="a1" * 8))
            callee_lines.append(
                format_event(
                    start + 0.001,
                    "received",
                    service=callee,
                    trace_id=trace_id,
                    span_id="b1" * 8,
                    parent_span_id="a1" * 8,
                )
            )
        cluster.append_log("a", "".join(caller_lines))
        cluster.append_log("b", "".join(callee_lines))
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.fetch_json("/api/dependencies")
        counts = {edge["child"]: edge["callCount"] for edge in body.get("data", [])}
        is_exact = len(counts) == rare_count + 1 and sum(counts.values()) == trace_count
        has_flag = status != 200 or bool(body.get("errors") or body.get("warnings")) or "estimate" in json.dumps(body)
        is_correct = is_exact and not has_flag if is_control else is_exact or has_flag
        return (
            is_correct,
            (
                f"{len(counts)} of {rare_count + 1} edges, {counts.get('payment')} of {trace_count - rare_count} "
                f"calls of payment, flagged: {has_flag}"
            ),
        )


run_check(check_behaviour)
