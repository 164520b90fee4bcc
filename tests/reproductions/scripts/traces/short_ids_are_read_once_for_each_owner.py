"""2541. If request IDs link to 64-bit trace IDs, a broad pattern reads all logs with trace IDs once for each owner.

`proxy` logs 300,000 request IDs, and `gateway` pairs each with a 128-bit trace ID. `legacy` pairs one request in 500
with a 64-bit trace ID. The control's `legacy` logs 128-bit IDs. One read of the log is documented; the limit is two.
"""

# seconds: 30

import os

from trace_cluster import MILLISECOND, MINUTE, Cluster, format_event, format_trace_id, get_past_second, run_main

REQUEST_COUNT = 300_000
LEGACY_PERIOD = 500
MAX_READ_COUNT = 2


def check_behaviour(is_control):
    with Cluster(["proxy", "gateway", "legacy", *(f"idle-{index}" for index in range(12))]) as cluster:
        start, lines = get_past_second(20 * MINUTE), {"proxy": [], "gateway": [], "legacy": []}
        for number in range(REQUEST_COUNT):
            time, request_id = start + number * MILLISECOND, format_trace_id(REQUEST_COUNT + number)
            name = "gateway" if number % LEGACY_PERIOD else "legacy"
            trace_id = format_trace_id(number)[: 16 if name == "legacy" and not is_control else 32]
            lines["proxy"].append(format_event(time, "proxy", "access", request_id=request_id))
            lines[name].append(format_event(time, name, "begin", trace_id=trace_id, request_id=request_id))
        for name, node_lines in lines.items():
            cluster.append_lines(name, node_lines)
        log_bytes = os.path.getsize(cluster.get_log_path("gateway"))
        cluster.start_agents()
        _, summary = cluster.run_query("traces", "{access}", "--limit", "0", "--explain")
    if summary["status"] == "complete" and summary["count"]["total"] != REQUEST_COUNT:
        raise RuntimeError(f"the count is {summary['count']}, expected {REQUEST_COUNT}")
    read_count = summary["stats"]["log_bytes_read"] / log_bytes
    observed = f"the gateway's log was read {read_count:.1f} times; {summary['plan']['description']}"
    return read_count <= MAX_READ_COUNT, observed


run_main(check_behaviour)
