"""1568. A timeline that MCP shortens loses its matched event to older errors, and still has `"whole":true`.

In the control the trace is short enough to fit.
"""

import time

from connector_cluster import Cluster, McpClient, format_event, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now, trace_id = time.time(), format_trace_id(1)
        errors = (
            format_event(now - 50 + index / 100, f"shard {index} timed out", "error", trace_id=trace_id)
            for index in range(10 if is_control else 300)
        )
        cluster.append_log("a", "".join(errors) + format_event(now - 40, "checkout aborted", "warn", trace_id=trace_id))
        cluster.start_agents()
        _, (trace,) = McpClient(cluster).call_tool("traces", query="{aborted}")
        matched_count = sum(bool(event.get("matched")) for event in trace["events"])
        is_correct = matched_count == 1 and not (trace["whole"] and trace["truncated"])
        if is_control:
            is_correct &= len(trace["events"]) == 11 and trace["whole"] and not trace["truncated"]
        return (
            is_correct,
            (
                f"{len(trace['events'])} events with {matched_count} of 1 matched; whole {trace['whole']}, "
                f"truncated {trace['truncated']}"
            ),
        )


run_check(check_behaviour)
