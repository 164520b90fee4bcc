"""1492. The coordinator of `traces --by FIELD` holds the aggregates of all owners at once, up to 8 MiB each, without a
reservation.

4 concurrent queries group 500,000 traces of 56 nodes by a URL of 900 bytes. With `--control`, they group by a route
with 100 values.
"""

# seconds: 35
# varies: memory

import time

from limit_cluster import ACCEPTED_PEAK_MB, Cluster, describe_result, format_event, format_trace_id, run_main

NODE_COUNT, TRACE_COUNT, QUERY_COUNT = 56, 500_000, 4


def reproduce(is_control):
    node_names = [f"n{index}" for index in range(NODE_COUNT)]
    with Cluster(node_names, defaults="limits.scan_threads = 1\nlimits.network_threads = 1") as cluster:
        start, padding = time.time() - 1800, "&option=on" * 88
        for node, name in enumerate(node_names):
            with open(cluster.get_log_path(name), "w") as file:
                file.writelines(
                    format_event(
                        start + index / 500,
                        trace_id=format_trace_id(index),
                        msg="served",
                        route=f"/r{index % 100}",
                        url=f"/orders?id={index}{padding}",
                    )
                    for index in range(node, TRACE_COUNT, NODE_COUNT)
                )
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = [
            "traces",
            "{served}",
            "--by",
            "route" if is_control else "url",
            "--top",
            "10",
            "--coordinator",
            "n0",
            "--timeout",
            "30s",
        ]
        results = cluster.run_concurrent_queries(QUERY_COUNT, *arguments, timeout=70)
        peaks_mb = cluster.list_peaks_mb()
    print(f"expected: no agent over {ACCEPTED_PEAK_MB} MB")
    print(
        f"observed: coordinator {peaks_mb[0]} MB, other agents at most {max(peaks_mb[1:])} MB; "
        f"{describe_result(results[0])[:200]!r}"
    )
    return max(peaks_mb) > ACCEPTED_PEAK_MB


run_main(reproduce)
