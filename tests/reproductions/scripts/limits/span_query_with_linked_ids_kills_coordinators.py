"""1481. One `graph` on 80,000 requests of a 64-node fleet with linked request IDs takes its coordinator past 1 GiB, and
then the next ones.

Each node has a service's log, with trace and request IDs, and a sidecar proxy's, with only the request ID. A request
has 3 hops. The harness kills an agent at the unit's `MemoryMax`. With `--control`, the proxy also logs the trace ID, so
no line needs a link.
"""

# varies: memory

import time

from limit_cluster import (
    ACCEPTED_PEAK_MB,
    UNIT_MEMORY_MAX_MB,
    Cluster,
    describe_result,
    format_event,
    format_request_id,
    format_span_id,
    format_trace_id,
    run_main,
)

NODE_COUNT, REQUEST_COUNT, HOP_COUNT = 64, 80_000, 3


def write_logs(cluster, is_control):
    start = time.time() - 1800
    service_files = [open(cluster.get_log_path(name), "w") for name in cluster.node_names]
    proxy_files = [open(cluster.get_log_path(name, "proxy.log"), "w") for name in cluster.node_names]
    for request in range(REQUEST_COUNT):
        for hop in range(HOP_COUNT):
            span, node, seconds = (
                request * HOP_COUNT + hop,
                (request * (2 * hop + 1) + hop * 17) % NODE_COUNT,
                start + request / 100 + hop / 2000,
            )
            trace = {"trace_id": format_trace_id(request)}
            parent = {"parent_span_id": format_span_id(span - 1)} if hop else {}
            service_files[node].write(
                format_event(
                    seconds,
                    level="info",
                    service=f"s{hop}",
                    **trace,
                    request_id=format_request_id(span),
                    span_id=format_span_id(span),
                    **parent,
                    msg=f"handled hop{hop}",
                )
            )
            proxy_files[node].write(
                format_event(
                    seconds + 0.0001,
                    level="info",
                    service="proxy",
                    **(trace if is_control else {}),
                    request_id=format_request_id(span),
                    status=200,
                    msg="served",
                )
            )
    for file in service_files + proxy_files:
        file.close()


def reproduce(is_control):
    node_names = [f"n{index}" for index in range(NODE_COUNT)]
    with Cluster(
        node_names, defaults="limits.scan_threads = 1\nlimits.network_threads = 1", memory_cap_mb=UNIT_MEMORY_MAX_MB
    ) as cluster:
        write_logs(cluster, is_control)
        cluster.start_agents()
        cluster.wait_until_indexed()
        result = cluster.run_query("graph", "{hop0}", "--timeout", "40s", timeout=70)
        peak_mb, killed_names = max(cluster.list_peaks_mb()), sorted(cluster.capped_mb)
    print(
        f"expected: the edges of {REQUEST_COUNT} traces or a truncated result, and no agent over {ACCEPTED_PEAK_MB} MB"
    )
    print(
        f"observed: peak {peak_mb} MB, {len(killed_names)} agents killed at {UNIT_MEMORY_MAX_MB} MB "
        f"{killed_names}; {describe_result(result)[:260]!r}"
    )
    is_count_wrong = result.get("status") == "complete" and result["count"]["total"] != REQUEST_COUNT
    return peak_mb > ACCEPTED_PEAK_MB or is_count_wrong or not result.get("status")


run_main(reproduce)
