"""1543. `/api/v3` keeps only a span's first warning, so a root span of unknown duration hides a missing node.

In the control the gateway logs two lines, so its span has a duration.
"""

import json
import time

from connector_cluster import Cluster, format_event, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["gateway-1", "payment-1"]) as cluster:
        now, trace_id = time.time(), format_trace_id(1)
        for delay, message in [(0, "received"), (1, "answered")][: 2 if is_control else 1]:
            cluster.append_log(
                "gateway-1", format_event(now - 100 + delay, message, service="gateway", trace_id=trace_id)
            )
        cluster.append_log(
            "payment-1", format_event(now - 99.5, "declined", "error", service="payment", trace_id=trace_id)
        )
        cluster.start_agents()
        cluster.start_server()
        cluster.kill_agent("payment-1")
        status, summaries = cluster.fetch_json("/api/v3/trace-summaries", {"query.service_name": "gateway"})
        is_summary_flagged = status != 200 or "payment-1" in json.dumps(summaries)
        _, body = cluster.fetch_json(f"/api/v3/traces/{trace_id}")
        attributes = body["result"]["resourceSpans"][0]["scopeSpans"][0]["spans"][0]["attributes"]
        has_warning = "payment-1" in json.dumps([item for item in attributes if item["key"] == "@jaeger@warnings"])
        return (
            is_summary_flagged and has_warning,
            f"payment-1 is down; named in the summary: {is_summary_flagged}, in the span's warnings: {has_warning}",
        )


run_check(check_behaviour)
