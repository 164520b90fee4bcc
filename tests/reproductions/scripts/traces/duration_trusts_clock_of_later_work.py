"""2085. `duration` takes an unmeasured clock as exact for work that is logged after all events of the caller.

A worker ends 710 ms after the request began, and its clock was 400 ms behind, within the bound. Its lines are not
within the events of the caller, so the stated assumption does not apply. With --control, its clock was right.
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
    offset = 0 if is_control else -400
    events = [
        ("api-1", "api", 0, "request received", {}),
        ("api-1", "api", 10, "job enqueued", {}),
        ("worker-1", "worker", 700 + offset, "job started", {}),
        ("worker-1", "worker", 710 + offset, "job finished", {}),
    ]
    false_pattern, true_pattern = "{enqueued} and duration<400ms", "{enqueued} and duration>600ms"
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
