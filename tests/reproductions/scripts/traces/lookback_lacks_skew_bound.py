"""1628. The default lookback equals the pattern's `within`, so skew within the bound hides a match at the window's
start.

`shipped` truly follows `ordered` by 119.9 s, and is 100 ms inside the window. The clock of orders-1 is 400 ms behind.
With --control, it is right.
"""

from trace_cluster import (
    MILLISECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    offset_ms = 0 if is_control else -400
    with Cluster(
        ["orders-1", "shipping-1"], node_settings={"orders-1": f'simulated_clock_offset = "{offset_ms}ms"'}
    ) as cluster:
        since, trace_id = get_past_second(), format_trace_id(0)
        shipped_time = since + 100 * MILLISECOND
        cluster.append_lines(
            "orders-1",
            [format_event(shipped_time + (offset_ms - 119_900) * MILLISECOND, "orders", "ordered", trace_id=trace_id)],
        )
        cluster.append_lines("shipping-1", [format_event(shipped_time, "shipping", "shipped", trace_id=trace_id)])
        cluster.start_agents()
        summary = cluster.run_query("traces", "{ordered} then {shipped} within 2m", "--since", format_time(since))[1]
    return summary["count"]["total"] == 1, f"the window has 1 real match, and the query finds {describe_count(summary)}"


run_main(check_behaviour, allowed_control_marks={"possible"})
