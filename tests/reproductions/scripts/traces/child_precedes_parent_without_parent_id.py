"""1627. A child span's events precede its parent's first event if the two share a span ID, or if the nesting is
inferred.

gateway logs one line at its end, with a duration. With --control, checkout names gateway's span as its parent.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    gateway_span, own_span, client_span = map(format_span_id, range(3))
    callee_ids_by_case = {
        "shared span ID": {"span_id": gateway_span},
        "parent without events": {"span_id": own_span, "parent_span_id": client_span},
    }
    orders = {}
    with Cluster(["gateway-1", "checkout-1"]) as cluster:
        for number, callee_ids in enumerate(callee_ids_by_case.values()):
            now, trace_id = get_past_second() + number * 10 * SECOND, format_trace_id(number)
            callee_ids = {"span_id": own_span, "parent_span_id": gateway_span} if is_control else callee_ids
            cluster.append_lines(
                "checkout-1",
                [
                    format_event(now + delay * MILLISECOND, "checkout", "working", trace_id=trace_id, **callee_ids)
                    for delay in (10, 40)
                ],
            )
            cluster.append_lines(
                "gateway-1",
                [
                    format_event(
                        now + 50 * MILLISECOND,
                        "gateway",
                        "served",
                        trace_id=trace_id,
                        span_id=gateway_span,
                        duration_ms=50,
                    )
                ],
            )
        cluster.start_agents()
        for number, case in enumerate(callee_ids_by_case):
            trace = cluster.run_query("trace", format_trace_id(number))[0][0]
            orders[case] = (
                {span["service"]: span["depth"] for span in trace["spans"]},
                [event["service"] for event in trace["events"]],
            )
    is_correct = all(
        depths["checkout"] <= depths["gateway"] or services[0] == "gateway" for depths, services in orders.values()
    )
    if is_control:
        is_correct = all(
            order == ({"gateway": 0, "checkout": 1}, ["gateway", "checkout", "checkout"]) for order in orders.values()
        )
    return is_correct, "; ".join(
        f"{case}: depths {depths}, events {services}" for case, (depths, services) in orders.items()
    )


run_main(check_behaviour)
