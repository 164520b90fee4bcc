"""1486. `compare` reserves no memory for its samples, so 16 of them, half of `limits.max_queries`, take the agents past
1 GiB.

The logs have wide events: 30 fields with distinct values, and 80 events in a trace. With `--control`, the queries run
one after another.
"""

# seconds: 75
# varies: memory

import random
import time

from limit_cluster import ACCEPTED_PEAK_MB, Cluster, format_event, format_trace_id, format_word, run_main

EVENTS_PER_NODE, EVENTS_PER_TRACE, FIELD_COUNT, QUERY_COUNT = 100_000, 40, 30, 16
USER_NAMES = [f"user{index}" for index in range(4)]


def write_logs(cluster):
    start, generator = time.time() - 1800, random.Random(1)
    names = [f"attr_{format_word(index)}" for index in range(FIELD_COUNT)]
    for node_name in cluster.node_names:
        with open(cluster.get_log_path(node_name), "w") as file:
            for index in range(EVENTS_PER_NODE):
                trace = index // EVENTS_PER_TRACE
                fields = {name: f"{generator.getrandbits(64):016x}" for name in names}
                file.write(
                    format_event(
                        start + index / 100,
                        level=["error", "info"][trace % 2],
                        trace_id=format_trace_id(trace),
                        msg="handled",
                        **fields,
                    )
                )


def reproduce(is_control):
    with Cluster(["n0", "n1"], USER_NAMES, defaults="limits.scan_threads = 2") as cluster:
        write_logs(cluster)
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["compare", "{level:error}", "--coordinator", "n0", "--timeout", "30s"]
        if is_control:
            results = [cluster.run_query(*arguments) for _ in range(4)]
        else:
            results = cluster.run_concurrent_queries(QUERY_COUNT, *arguments, user_names=USER_NAMES, timeout=70)
        peaks_mb = cluster.list_peaks_mb()
        reserved_mb = [
            int(cluster.read_metrics(name)["query_memory_peak_bytes"]) >> 20
            for name in cluster.node_names
            if name not in cluster.capped_mb
        ]
    print(f"expected: queries that wait, or are refused or truncated, and no agent over {ACCEPTED_PEAK_MB} MB")
    print(
        f"observed: peaks {peaks_mb} MB, query_memory_peak_bytes {reserved_mb} MiB, statuses "
        f"{sorted({str(result.get('status')) for result in results})}"
    )
    return max(peaks_mb) > ACCEPTED_PEAK_MB


run_main(reproduce)
