"""1624. An error that was retried with success stays the first error if the real failure is in the same service.

payment's authorization times out and succeeds in a retry, stock reserves the goods, and payment's capture is then
declined. With --control, the capture is in a service of its own.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 20


def check_behaviour(is_control):
    events = [
        (0, "checkout", 0, "info", "started"),
        (600, "payment", 1, "error", "authorization timeout, retrying"),
        (1600, "payment", 2, "info", "authorization successful attempt=2"),
        (2600, "stock", 3, "info", "goods reserved"),
        (3600, "capture" if is_control else "payment", 4, "error", "capture declined"),
        (4600, "checkout", 0, "error", "order failed"),
    ]
    with Cluster(["checkout-1", "payment-1", "stock-1", "capture-1"]) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            for milliseconds, service, span, level, message in events:
                cluster.append_lines(
                    f"{service}-1",
                    [
                        format_event(
                            start + number * 10 * SECOND + milliseconds * MILLISECOND,
                            service,
                            message,
                            level,
                            trace_id=format_trace_id(number),
                            span_id=format_span_id(5 * number + span),
                            parent_span_id=format_span_id(5 * number) if span else None,
                        )
                    ],
                )
        cluster.start_agents()
        rows, summary = cluster.run_query("traces", '{"order failed"}', "--by", "first_error.message")
    groups = {row["group"]["first_error.message"]: row["count"] for row in rows}
    return groups == {"capture declined": REQUEST_COUNT} or is_flagged(summary), (
        f"{REQUEST_COUNT} orders failed at the capture; --by first_error.message gives {groups} ({summary['status']})"
    )


run_main(check_behaviour)
