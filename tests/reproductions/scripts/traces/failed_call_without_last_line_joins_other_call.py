"""2086. The error of a call that ends without its last line is `certain` to belong to another call.

`stock` names its caller only in the last line of a call. Its second call crashes before that line, 3 s after the first
caller has ended. With --control, the second call also logs its last line.
"""

from trace_cluster import (
    MILLISECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)


def check_behaviour(is_control):
    first, second = format_span_id(1), format_span_id(2)
    events = [
        ("node-1", "cart", 0, "lookup begins", {"span_id": first}),
        ("node-1", "stock", 10, "working", {}),
        ("node-1", "stock", 20, "served", {"parent_span_id": first}),
        ("node-1", "cart", 30, "lookup ends", {"span_id": first}),
        ("node-1", "checkout", 3000, "order begins", {"span_id": second}),
        ("node-1", "stock", 3010, "crashed", {"level": "error"}),
        *[("node-1", "stock", 3020, "served", {"parent_span_id": second})] * is_control,
        ("node-1", "checkout", 3030, "order ends", {"span_id": second}),
    ]
    false_pattern, true_pattern = "{service:cart} > {crashed}", "{service:checkout} > {crashed}"
    with Cluster(sorted({event[0] for event in events})) as cluster:
        start = get_past_second()
        for node, service, delay, message, fields in events:
            line = format_event(start + delay * MILLISECOND, service, message, trace_id=format_trace_id(0), **fields)
            cluster.append_lines(node, [line], f"{service}.log")
        cluster.start_agents()
        false_result, true_result = (
            cluster.run_query("traces", pattern, "-n", "0")[1] for pattern in (false_pattern, true_pattern)
        )
    is_correct = false_result["count"]["certain"] == 0 and (
        true_result["count"]["total"] == 1 or is_flagged(true_result)
    )
    return is_correct, (
        f"the false {false_pattern}: {describe_count(false_result)}; "
        f"the true {true_pattern}: {describe_count(true_result)}"
    )


run_main(check_behaviour, allowed_control_marks={"possible"})
