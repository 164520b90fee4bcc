"""1732. If a caller and its callee start and fail in the same milliseconds, the order of the nodes decides the first
error.

The lines have the layout of zap's console encoder, and the IDs of Jaeger's client, whose root span ID is the trace ID.
The control puts 2 ms between each line of the caller and that of the callee.
"""

import json

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 20


def check_behavior(is_control):
    logs, start = {"customer-1/customer.log": [], "frontend-1/frontend.log": []}, get_start_time()
    latency = 0.002 if is_control else 0
    for number in range(REQUEST_COUNT):
        trace_id, callee_span_id = create_hex_id(16), create_hex_id(16)
        for service, offset, level, message in [
            ("frontend", 0, "INFO", "HTTP request received"),
            ("frontend", 0, "INFO", "Getting customer"),
            ("customer", latency, "INFO", "HTTP request received"),
            ("customer", latency, "INFO", "Loading customer"),
            ("customer", 0.049, "ERROR", "request failed"),
            ("frontend", 0.049 + latency, "ERROR", "request failed"),
        ]:
            fields = {
                "service": service,
                "trace_id": trace_id,
                "span_id": trace_id if service == "frontend" else callee_span_id,
            }
            time = format_milliseconds(add_seconds(start, number + offset))
            logs[f"{service}-1/{service}.log"].append(
                f"{time}\t{level}\t{service}/server.go:96\t{message}\t{json.dumps(fields)}"
            )
    with Cluster(logs) as cluster:
        result = cluster.run_query("traces", "{service:frontend level:error}", "--by", "first_error.service")
    groups = result.get_groups("first_error.service")
    is_right = groups == {"customer": REQUEST_COUNT} or not result.is_complete or not result.summary["count"]["exact"]
    return (
        is_right,
        f"first errors {groups}, {result.summary['status']}; expected {REQUEST_COUNT} in customer, or an inexact count",
    )


if __name__ == "__main__":
    run_script(check_behavior)
