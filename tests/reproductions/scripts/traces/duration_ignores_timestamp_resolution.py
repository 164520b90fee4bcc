"""1614. `duration` and `span_duration` take timestamps in whole seconds as exact, and call the result `certain`.

10 requests take 4 ms across the start of a second, and 10 take 900 ms within one. With --control, the log has
microseconds.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 10


def check_behaviour(is_control):
    with Cluster(["orders-1"]) as cluster:
        start = get_past_second()
        for number in range(2 * REQUEST_COUNT):
            kind, times = ("quick", [998, 1002]) if number < REQUEST_COUNT else ("slow", [50, 950])
            cluster.append_lines(
                "orders-1",
                [
                    format_event(
                        start + number * 5 * SECOND + delay * MILLISECOND,
                        "orders",
                        message,
                        digit_count=6 if is_control else 0,
                        trace_id=format_trace_id(number),
                        span_id=format_span_id(number),
                        kind=kind,
                    )
                    for delay, message in zip(times, ["started", "finished"], strict=False)
                ],
            )
        cluster.start_agents()
        false_patterns = [
            "{kind:quick} and duration>800ms",
            "{kind:quick} span_duration>800ms",
            "{kind:slow} and duration<100ms",
        ]
        true_patterns = ["{kind:slow} and duration>800ms", "{kind:quick} span_duration<100ms"]
        results = {
            pattern: cluster.run_query("traces", pattern, "-n", "0")[1] for pattern in false_patterns + true_patterns
        }
    is_correct = all(results[pattern]["count"]["certain"] == 0 for pattern in false_patterns) and all(
        results[pattern]["count"]["total"] == REQUEST_COUNT or is_flagged(results[pattern]) for pattern in true_patterns
    )
    return is_correct, f"{REQUEST_COUNT} quick requests take 4 ms and {REQUEST_COUNT} slow ones 900 ms; " + "; ".join(
        f"{pattern}: {describe_count(summary)}" for pattern, summary in results.items()
    )


run_main(check_behaviour)
