"""1620. `--from` counts a span's stated duration as a clock correction, so its skew bound grows by seconds.

gateway's clock is measured as 20 ms ahead, and its only line states a duration of 8 s. `charge` precedes `reserve` by 5
s. With --control, gateway's line states no duration and is written first.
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
    run_main,
)


def check_behaviour(is_control):
    with Cluster(
        ["gateway-1", "payment-1", "stock-1"], node_settings={"gateway-1": 'simulated_clock_offset = "20ms"'}
    ) as cluster:
        start, trace_id = get_past_second(15 * SECOND), format_trace_id(0)
        gateway_time = start + 20 * MILLISECOND + (0 if is_control else 8 * SECOND)
        cluster.append_lines(
            "gateway-1",
            [
                format_event(
                    gateway_time,
                    "gateway",
                    "request",
                    trace_id=trace_id,
                    span_id=format_span_id(0),
                    duration_ms=None if is_control else 8000,
                )
            ],
        )
        for service, message, seconds in [("payment", "charge", 1), ("stock", "reserve", 6)]:
            cluster.append_lines(
                f"{service}-1",
                [
                    format_event(
                        start + seconds * SECOND,
                        service,
                        message,
                        trace_id=trace_id,
                        span_id=format_span_id(seconds),
                        parent_span_id=format_span_id(0),
                    )
                ],
            )
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["payment-1"])
        path = cluster.save_result("saved.ndjson", "trace", trace_id, "--coordinator", "payment-1")
        traces, backward = cluster.run_query("traces", "{reserve} then {charge}", "--from", path)
        forward = cluster.run_query("traces", "{charge} then {reserve}", "--certain", "--from", path)[1]
    return backward["count"]["total"] == 0 and forward["count"]["total"] == 1, (
        f"reserve then charge finds {describe_count(backward)} with the reasons "
        f"{[trace.get('reason') for trace in traces]}; "
        f"charge then reserve --certain finds {describe_count(forward)}"
    )


run_main(check_behaviour)
