"""2084. `duration` omits the stated time before the first event, which the timeline and `span_duration` count.

Two calls of 900 ms follow each other, and each logs one line at its end. The timeline says 1.80 s. With --control, the
request also logs its start.
"""

from trace_cluster import (
    MILLISECOND,
    Cluster,
    describe_count,
    format_event,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)


def check_behaviour(is_control):
    events = [
        *[("node-1", "api", 0, "request received", {})] * is_control,
        ("node-1", "api", 900, "stock reserved", {"duration_ms": 900}),
        ("node-1", "api", 1800, "card charged", {"duration_ms": 900}),
    ]
    false_pattern, true_pattern = "{charged} and duration<1s", "{charged} and duration>1500ms"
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


run_main(check_behaviour)
