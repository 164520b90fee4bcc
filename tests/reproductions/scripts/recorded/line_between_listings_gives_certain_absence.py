"""1258b. A line is written and truncated away while its agent is down, and its absence is `certain`.

That is a stated assumption, since no listing saw the line. The control keeps it.
"""

import os
import signal

from recorded_cluster import (
    HOUR,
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
    start, trace_id = get_past_second(20 * MINUTE), format_trace_id(0)
    with Cluster(["shop-1", "payment-1"]) as cluster:
        cluster.append_lines("shop-1", [format_event(start, "shop", "order placed", trace_id=trace_id)])
        cluster.append_lines("payment-1", [format_event(start - HOUR, "payment", "started")], "app.log.1")
        cluster.append_lines("payment-1", [])
        cluster.start_agents()
        cluster.stop_agent("payment-1", signal.SIGTERM)
        cluster.append_lines("payment-1", [format_event(start + SECOND, "payment", "charged", trace_id=trace_id)])
        if not is_control:
            os.truncate(cluster.get_log_path("payment-1"), 0)
        cluster.append_lines("payment-1", [format_event(start + 15 * MINUTE, "payment", "idle")])
        cluster.start_agents(["payment-1"])
        result = cluster.run_query("traces", "{placed} and not {charged}", "--since", "30m")
    return is_acceptable(
        result, result.count["certain"] == 0, is_control
    ), f"the order was charged; the query gives {result.describe_count()}"


run_main(check_behaviour)
