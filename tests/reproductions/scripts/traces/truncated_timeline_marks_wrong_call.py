"""1630. A timeline that the coordinator truncates loses the events of its `>` match, and marks two others.

Four traces have one match time, so `--limit 1` makes the coordinator measure and truncate them. With --control, their
times differ.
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

CALL_COUNT = 8


def check_behaviour(is_control):
    with Cluster(["gateway-1", "payment-1"]) as cluster:
        start = get_past_second()
        for number in range(4):
            now, trace_id = start + is_control * number * SECOND, format_trace_id(number)
            cluster.append_lines(
                "gateway-1", [format_event(now, "gateway", "started", trace_id=trace_id, span_id=format_span_id(0))]
            )
            for call in range(1, CALL_COUNT + 1):
                cluster.append_lines(
                    "gateway-1",
                    [
                        format_event(
                            now + call * MILLISECOND,
                            "gateway",
                            "calling",
                            trace_id=trace_id,
                            span_id=format_span_id(call),
                            parent_span_id=format_span_id(0),
                        )
                    ],
                )
            cluster.append_lines(
                "payment-1",
                [
                    format_event(
                        now + 20 * MILLISECOND,
                        "payment",
                        "declined",
                        trace_id=trace_id,
                        span_id=format_span_id(100),
                        parent_span_id=format_span_id(CALL_COUNT - 2),
                    )
                ],
            )
        cluster.start_agents()
        trace = cluster.run_query("traces", "{calling} > {declined}", "-n", "1", "--max-timeline-events", "3")[0][0]
    matched = {event["service"]: event for event in trace["events"] if event.get("matched")}
    caller_span, parent_span = (
        matched.get("gateway", {}).get("span_id"),
        matched.get("payment", {}).get("parent_span_id"),
    )
    return caller_span is not None and caller_span == parent_span, (
        f"a {trace['match']} match marks the caller span {caller_span} and a callee whose parent is {parent_span}"
    )


run_main(check_behaviour, allowed_control_marks={"not_whole", "truncated"})
