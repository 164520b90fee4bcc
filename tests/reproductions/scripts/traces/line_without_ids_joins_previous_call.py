"""1612. A line without span IDs is `certain` to belong to the service's previous call, although it belongs to the
next.

stock logs its caller's span ID only in the last line of each call. checkout's call succeeds, and shipping's later call
fails. With --control, every line of stock names its caller's span.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 20


def check_behaviour(is_control):
    with Cluster(["checkout-1", "shipping-1", "stock-1"]) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            checkout_span, shipping_span = format_span_id(2 * number), format_span_id(2 * number + 1)

            def append_event(milliseconds, service, message, level="info", **ids):
                event_time = start + number * 10 * SECOND + milliseconds * MILLISECOND
                cluster.append_lines(
                    f"{service}-1",
                    [format_event(event_time, service, message, level, trace_id=format_trace_id(number), **ids)],
                )

            append_event(0, "checkout", "started", span_id=checkout_span)
            append_event(10, "stock", "reading quantity", parent_span_id=checkout_span if is_control else None)
            append_event(20, "stock", "request completed", parent_span_id=checkout_span)
            append_event(2000, "shipping", "started", span_id=shipping_span, parent_span_id=checkout_span)
            append_event(
                2010, "stock", "deadlock detected", "error", parent_span_id=shipping_span if is_control else None
            )
            append_event(2020, "stock", "request completed", parent_span_id=shipping_span)
            append_event(2030, "shipping", "finished", span_id=shipping_span, parent_span_id=checkout_span)
            append_event(2040, "checkout", "finished", span_id=checkout_span)
        cluster.start_agents()
        real, wrong, slow = (
            cluster.run_query("traces", pattern, "-n", "0")[1]
            for pattern in [
                "{service:shipping} > {service:stock level:error}",
                "{service:checkout} > {service:stock level:error}",
                "{service:stock} span_duration>1s",
            ]
        )
    is_correct = (
        (real["count"]["total"] == REQUEST_COUNT or is_flagged(real))
        and wrong["count"]["certain"] == 0
        and slow["count"]["certain"] == 0
    )
    return is_correct, (
        f"of {REQUEST_COUNT} errors in calls from shipping, shipping > error finds {describe_count(real)} and "
        f"checkout > error "
        f"{describe_count(wrong)}; no call of stock takes over 10 ms, and span_duration>1s finds {describe_count(slow)}"
    )


run_main(check_behaviour)
