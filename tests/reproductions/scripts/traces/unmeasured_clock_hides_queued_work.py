"""1966. An unmeasured clock error moves queued work into its caller's events, and `duration` lacks that work.

The worker runs from 500 to 600 ms, after checkout has replied at 400 ms. Its clock was then 300 ms behind. In the
control it was right.
"""

from trace_cluster import (
    HOUR,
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
    with Cluster(["checkout-1", "worker-1"]) as cluster:
        start, offset = get_past_second(), 0 if is_control else -300
        for service, times in [("checkout", [0, 400]), ("worker", [500 + offset, 600 + offset])]:
            lines = [format_event(start - HOUR, service, "listening")] + [
                format_event(start + milliseconds * MILLISECOND, service, message, trace_id=format_trace_id(1))
                for milliseconds, message in zip(times, ["started", "finished"], strict=True)
            ]
            cluster.append_lines(f"{service}-1", lines)
        cluster.start_agents()
        _, summary = cluster.run_query("traces", "{started} and duration>500ms")
    return summary["count"]["total"] == 1 or is_flagged(summary), f"the trace takes 600 ms: {describe_count(summary)}"


run_main(check_behaviour, allowed_control_marks={"possible"})
