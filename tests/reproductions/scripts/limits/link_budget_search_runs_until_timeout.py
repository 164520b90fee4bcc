"""1485. With over 2 million request IDs within `--margin` on one node, an absence over the last minutes runs until its
timeout and names that healthy node.

The gateway logs only request IDs: 2.2 million in 40 minutes. Checkout logs the pairs of the last 300,000. With
`--control`, the query has `--margin 1m`, so that the negated step has fewer IDs.
"""

# seconds: 95
# stall timeout: default
# varies: latency

import time

from limit_cluster import Cluster, describe_result, format_request_id, format_time, format_trace_id, run_main

REQUEST_COUNT, CHECKOUT_COUNT, LOG_SECONDS, TIMEOUT_SECONDS = 2_200_000, 300_000, 2400, 45


def write_logs(cluster, start):
    with (
        open(cluster.get_log_path("gateway"), "w") as gateway_file,
        open(cluster.get_log_path("checkout"), "w") as checkout_file,
    ):
        for index in range(REQUEST_COUNT):
            time_text, request_id = format_time(start + index * LOG_SECONDS / REQUEST_COUNT), format_request_id(index)
            gateway_file.write(f'{{"time":"{time_text}","request_id":"{request_id}","msg":"served"}}\n')
            if index >= REQUEST_COUNT - CHECKOUT_COUNT:
                checkout_file.write(
                    f'{{"time":"{time_text}","trace_id":"{format_trace_id(index)}","request_id":"{request_id}","msg":"started"}}\n'
                )


def reproduce(is_control):
    with Cluster(["gateway", "checkout"], defaults="limits.scan_threads = 2") as cluster:
        start = time.time() - LOG_SECONDS - 120
        write_logs(cluster, start)
        cluster.start_agents()
        cluster.wait_until_indexed()
        cpu_seconds = -sum(map(cluster.get_cpu_seconds, cluster.node_names))
        result = cluster.run_query(
            "traces",
            "{started} and not {served}",
            "--since",
            format_time(start + LOG_SECONDS - 360),
            "--limit",
            "10",
            "--margin",
            "1m" if is_control else "1h",
            "--timeout",
            f"{TIMEOUT_SECONDS}s",
            "--coordinator",
            "checkout",
        )
        cpu_seconds += sum(map(cluster.get_cpu_seconds, cluster.node_names))
    print("expected: no match, in a complete result or one that a budget has truncated, well before the timeout")
    print(f"observed: {cpu_seconds:.0f} s of CPU time; {describe_result(result)}")
    has_reached_timeout = (
        any(node.get("reason") == "deadline" for node in result["coverage"]["nodes"])
        or result["seconds"] > TIMEOUT_SECONDS
    )
    return has_reached_timeout or result["count"]["certain"] > 0


run_main(reproduce)
