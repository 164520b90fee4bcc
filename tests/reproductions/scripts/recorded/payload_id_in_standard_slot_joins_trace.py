"""1246. A replay tool logs the `trace_id` of the request that it replays, and its error becomes part of that trace.

The ID is in a standard slot, which a stated assumption gives to the logger. The control names the logger's field.
"""

from recorded_cluster import (
    MINUTE,
    SECOND,
    Cluster,
    format_event,
    format_trace_id,
    get_past_second,
    is_acceptable,
    run_main,
)


def check_behaviour(is_control):
    source = '[{ paths = ["LOGS/*.log"], fields.trace_id = "job" }]' if is_control else '[{ paths = ["LOGS/*.log"] }]'
    start, request_id = get_past_second(10 * MINUTE), format_trace_id(0)
    with Cluster(["shop-1", "replay-1"], {"replay-1": source}) as cluster:
        cluster.append_lines("shop-1", [format_event(start, "shop", "order placed", trace_id=request_id)])
        error = format_event(
            start + 5 * SECOND, "replay", "replay failed", "error", job=format_trace_id(1), trace_id=request_id
        )
        cluster.append_lines("replay-1", [error])
        cluster.start_agents()
        result = cluster.run_query("traces", "{placed} and {level:error}", "--since", "1h")
    return is_acceptable(
        result, result.count["certain"] == 0, is_control
    ), f"no order has an error; the query gives {result.describe_count()}"


run_main(check_behaviour)
