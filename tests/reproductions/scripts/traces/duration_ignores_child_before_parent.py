"""2799. `duration<450ms` is `certain` for a trace whose own lines prove a clock error, and whose timeline has 638 ms.

checkout enqueues a job from 388 to 390 ms, as its line states, and replies at 400 ms. The worker's span is a child of
that call. It runs from 400 to 650 ms, on a clock that is 300 ms behind. In the control, the clock is right.
"""

from trace_cluster import (
    HOUR,
    MILLISECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    start, offset = get_past_second(), 0 if is_control else -300
    events = [
        ("checkout", 0, "started", 1, {}),
        ("checkout", 390, "job enqueued", 2, {"duration_ms": 2}),
        ("checkout", 400, "finished", 1, {}),
        ("worker", 400 + offset, "job started", 3, {}),
        ("worker", 650 + offset, "job finished", 3, {}),
    ]
    with Cluster(["checkout-1", "worker-1"]) as cluster:
        for service in ("checkout", "worker"):
            cluster.append_lines(f"{service}-1", [format_event(start - HOUR, service, "listening")])
        for service, milliseconds, message, span, fields in events:
            ids = {
                "trace_id": format_trace_id(1),
                "span_id": format_span_id(span),
                "parent_span_id": format_span_id(span - 1) if span > 1 else None,
            }
            line = format_event(start + milliseconds * MILLISECOND, service, message, **ids, **fields)
            cluster.append_lines(f"{service}-1", [line])
        cluster.start_agents()
        records, summary = cluster.run_query("traces", "{started} and duration<450ms")
    durations = [record["duration_ms"] for record in records if record["type"] == "trace"]
    return (
        summary["count"]["certain"] == 0,
        f"the trace takes 650 ms; duration<450ms gives {describe_count(summary)}, with timelines of {durations} ms",
    )


run_main(check_behaviour, allowed_control_marks={"possible"})
