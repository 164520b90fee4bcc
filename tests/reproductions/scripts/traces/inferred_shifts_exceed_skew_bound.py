"""1615. Inferred clock shifts add up along a chain of calls, far past the skew bound, and erase the trace's
duration.

All clocks are equal. Each of five services logs one line as it finishes, 400 ms after its callee. Another request takes
100 ms. With --control, each line also states its duration.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    parse_time,
    run_main,
)

NODE_COUNT = 5
SKEW_BOUND_MS = 500


def check_behaviour(is_control):
    nodes = [f"tier-{depth}" for depth in range(NODE_COUNT)]
    with Cluster(nodes) as cluster:
        start, slow_id, quick_id = get_past_second(), format_trace_id(0), format_trace_id(1)
        for depth, node in enumerate(nodes):
            elapsed_ms = (NODE_COUNT - depth) * 400
            cluster.append_lines(
                node,
                [
                    format_event(
                        start + elapsed_ms * MILLISECOND,
                        node,
                        "request finished",
                        trace_id=slow_id,
                        span_id=format_span_id(depth),
                        parent_span_id=format_span_id(depth - 1) if depth else None,
                        duration_ms=elapsed_ms if is_control else None,
                    )
                ],
            )
        cluster.append_lines(
            nodes[0],
            [
                format_event(start + 10 * SECOND + delay * MILLISECOND, nodes[0], "cache hit", trace_id=quick_id)
                for delay in (0, 100)
            ],
        )
        cluster.start_agents()
        traces, summary = cluster.run_query("traces", "{*}", "--sort", "duration")
    slow = next(trace for trace in traces if trace["trace_id"] == slow_id)
    shifts = [event["offset_ms"] - (parse_time(event["time"]) - start) / MILLISECOND for event in slow["events"]]
    max_shift = max(shifts) - min(shifts)
    is_first = traces[0]["trace_id"] == slow_id
    is_timeline_correct = (
        max_shift < 1 and slow["duration_ms"] == NODE_COUNT * 400 if is_control else max_shift <= 2 * SKEW_BOUND_MS
    )
    return is_timeline_correct and is_first, (
        f"the shifts of two nodes differ by {max_shift:.0f} ms under a bound of {SKEW_BOUND_MS} ms; events that "
        f"span 1600 ms have duration_ms={slow['duration_ms']}, "
        f"and --sort duration lists them {'before' if is_first else 'after'} a request of 100 ms ({summary['status']})"
    )


run_main(check_behaviour)
