"""2083. `duration` takes any line in whole seconds that states a duration for the access line of the request.

A worker logs `mail sent` with duration_ms=3, in whole seconds, 940 ms after the request began on the same node. With
--two-files, the request's first line is such a line too, and the worker's follows 1.9 s later. With --control, no line
states a duration.
"""

import sys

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
    worker_fields = {"digit_count": 0, "duration_ms": None if is_control else 3}
    events = [
        ("node-1", "api", 10, "request received", {}),
        ("node-1", "api", 20, "job enqueued", {}),
        ("node-1", "worker", 950, "mail sent", worker_fields),
    ]
    if "--two-files" in sys.argv:
        events = [
            ("node-1", "api", 50, "job enqueued", worker_fields),
            ("node-1", "worker", 1950, "mail sent", worker_fields),
        ]
    false_pattern, true_pattern = "{enqueued} and duration<100ms", "{enqueued} and duration>500ms"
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
