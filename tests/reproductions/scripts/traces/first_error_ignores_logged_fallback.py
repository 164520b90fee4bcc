"""1622. The first error is one that the caller has logged a fallback for, unless the caller also logs a line below
`warn`.

recommendations times out, checkout warns `continuing without recommendations`, and payment then declines the card. With
--control, checkout also logs `calling payment` at `info`.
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
    services = ["checkout", "recommendations", "payment"]
    events = [
        (0, "checkout", "info", "started"),
        (900, "recommendations", "error", "model timeout"),
        (1800, "checkout", "warn", "continuing without recommendations"),
        *[(1900, "checkout", "info", "calling payment")] * is_control,
        (3000, "payment", "error", "card declined"),
        (4000, "checkout", "error", "order failed"),
    ]
    with Cluster([f"{service}-1" for service in services]) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            for milliseconds, service, level, message in events:
                cluster.append_lines(
                    f"{service}-1",
                    [
                        format_event(
                            start + number * 10 * SECOND + milliseconds * MILLISECOND,
                            service,
                            message,
                            level,
                            trace_id=format_trace_id(number),
                            span_id=format_span_id(3 * number + services.index(service)),
                            parent_span_id=None if service == "checkout" else format_span_id(3 * number),
                        )
                    ],
                )
        cluster.start_agents()
        rows, summary = cluster.run_query("traces", '{"order failed"}', "--by", "first_error.service")
    groups = {row["group"]["first_error.service"]: row["count"] for row in rows}
    return groups == {"payment": REQUEST_COUNT} or is_flagged(summary), (
        f"{REQUEST_COUNT} orders failed at payment; --by first_error.service gives {groups} ({summary['status']})"
    )


run_main(check_behaviour)
