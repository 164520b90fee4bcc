"""2798. A fallback that names another service is taken for the recovery from inventory's error.

It names `recommendations` in `peer.service`, or with --text in its message. That service has other lines in the window.
In the control, the fallback names `inventory`, so the first error is payment's.
"""

import sys

from trace_cluster import SECOND, Cluster, format_event, format_trace_id, get_past_second, is_flagged, run_main


def check_behaviour(is_control):
    callee = "inventory" if is_control else "recommendations"
    message, fields = "falling back to the cache", {"peer.service": callee}
    if "--text" in sys.argv:
        message, fields = f"{callee} timed out, {message}", {}
    events = [
        ("checkout", "info", "started", {}),
        ("inventory", "error", "reservation failed", {}),
        ("checkout", "warn", message, fields),
        ("payment", "error", "no reservation", {}),
        ("checkout", "error", "order failed", {}),
    ]
    with Cluster(["shop-1"]) as cluster:
        start = get_past_second()
        lines = [format_event(start - SECOND, "recommendations", "listening")] + [
            format_event(start + index * SECOND, service, text, level, trace_id=format_trace_id(1), **extra)
            for index, (service, level, text, extra) in enumerate(events)
        ]
        cluster.append_lines("shop-1", lines)
        cluster.start_agents()
        rows, summary = cluster.run_query("traces", '{"order failed"}', "--by", "first_error.service")
    services = [row["group"]["first_error.service"] for row in rows]
    is_correct = services == ["payment" if is_control else "inventory"] or is_flagged(summary)
    return is_correct, f"the first error is in {services} ({summary['status']})"


run_main(check_behaviour)
