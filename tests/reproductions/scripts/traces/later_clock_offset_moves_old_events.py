"""1616. Timelines, durations and `span_duration` apply a clock offset that was measured long after the events.

Requests of 50 ms ran ten minutes ago, while all clocks were equal. Since then, payment-1's clock has been set forward
by 5 s. With --control, it is still right.
"""

from trace_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_time,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 10


def check_behaviour(is_control):
    settings = {"payment-1": f'simulated_clock_offset = "{0 if is_control else 5}s"'}
    with Cluster(["checkout-1", "payment-1"], node_settings=settings) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            now = start + number * SECOND
            caller_ids = {"trace_id": format_trace_id(number), "span_id": format_span_id(2 * number)}
            callee_ids = caller_ids | {
                "span_id": format_span_id(2 * number + 1),
                "parent_span_id": caller_ids["span_id"],
            }
            for service, ids, delays in [("checkout", caller_ids, (0, 50)), ("payment", callee_ids, (10, 40))]:
                cluster.append_lines(
                    f"{service}-1",
                    [format_event(now + delay * MILLISECOND, service, "working", **ids) for delay in delays],
                )
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["checkout-1"])
        flags = ["--since", format_time(start), "--until", format_time(start + MINUTE), "--coordinator", "checkout-1"]
        rows, summary = cluster.run_query("traces", "{service:checkout}", "--value", "duration", *flags)
        slow = cluster.run_query("traces", "{service:checkout} span_duration>1s", "-n", "0", *flags)[1]
    median = rows[0]["value"]["p50"]
    is_median_correct = abs(median - 50) < 1 if is_control else median <= 550 or is_flagged(summary)
    return is_median_correct and slow["count"]["certain"] == 0, (
        f"requests of 50 ms have a median duration of {median} ms ({summary['status']}, notices: "
        f"{summary['notices']}); "
        f"span_duration>1s finds {describe_count(slow)}"
    )


run_main(check_behaviour)
