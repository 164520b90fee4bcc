"""1965. A fallback for a call that logs nothing is taken for the recovery from another call's error.

inventory fails, which fails the order. Meanwhile checkout falls back from recommendations, which logs nothing, and
payment then reports the missing reservation. The control lacks the fallback's line.
"""

from trace_cluster import SECOND, Cluster, format_event, format_trace_id, get_past_second, is_flagged, run_main


def check_behaviour(is_control):
    events = [
        ("checkout", "info", "started"),
        ("inventory", "error", "reservation failed"),
        *[("checkout", "warn", "falling back to the cache")] * (not is_control),
        ("payment", "error", "no reservation"),
        ("checkout", "error", "order failed"),
    ]
    with Cluster(["shop-1"]) as cluster:
        start = get_past_second()
        lines = [
            format_event(start + index * SECOND, service, message, level, trace_id=format_trace_id(1))
            for index, (service, level, message) in enumerate(events)
        ]
        cluster.append_lines("shop-1", lines)
        cluster.start_agents()
        rows, summary = cluster.run_query("traces", '{"order failed"}', "--by", "first_error.service")
    services = [row["group"]["first_error.service"] for row in rows]
    return services == ["inventory"] or is_flagged(summary), f"the first error is in {services} ({summary['status']})"


run_main(check_behaviour)
