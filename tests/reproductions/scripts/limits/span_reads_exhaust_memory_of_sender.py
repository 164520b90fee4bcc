"""2129. Concurrent queries for the slowest requests take the agent that has the events to several times its 256 MB.

Each query has 16 owners, which all read from that agent at once. --control runs one query. Optional arguments are the
numbers of nodes and of queries.
"""

# seconds: 40
# varies: memory

import sys
import time

from limit_cluster import (
    ACCEPTED_PEAK_MB,
    UNIT_MEMORY_MAX_MB,
    Cluster,
    describe_result,
    format_span_id,
    format_time,
    format_trace_id,
    run_main,
)

TRACE_COUNT, EVENTS_PER_TRACE = 40000, 100
NODE_COUNT, QUERY_COUNT = [int(argument) for argument in sys.argv[1:] if argument.isdigit()] or (64, 24)
USER_NAMES = [f"engineer-{index}" for index in range(6)]


def write_log(path):
    start = time.time() - 3300
    with open(path, "w") as file:
        for number in range(TRACE_COUNT):
            prefix = f'{{"time":"{format_time(start + number / 15)}","trace_id":"{format_trace_id(number)}"'
            for index in range(EVENTS_PER_TRACE):
                span_id = format_span_id(number * EVENTS_PER_TRACE + index)
                file.write(f'{prefix},"span_id":"{span_id}"}}\n')


def reproduce(is_control):
    node_names = [f"host-{index}" for index in range(NODE_COUNT)]
    defaults = "limits.scan_threads = 4"
    with Cluster(node_names, user_names=USER_NAMES, defaults=defaults, memory_cap_mb=UNIT_MEMORY_MAX_MB) as cluster:
        write_log(cluster.get_log_path(node_names[0]))
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["traces", "{*}", "--sort", "duration", "-n", "10", "--timeout", "20s"]
        results = cluster.run_concurrent_queries(1 if is_control else QUERY_COUNT, *arguments, user_names=USER_NAMES)
        peaks_mb, killed_names = cluster.list_peaks_mb(), list(cluster.capped_mb)
    print(f"observed: a peak of {peaks_mb[0]} MiB, and {max(peaks_mb[1:])} MiB on the other nodes")
    print(f"observed: killed at the unit's MemoryMax: {killed_names}; {describe_result(results[0])}")
    return max(peaks_mb) > ACCEPTED_PEAK_MB


run_main(reproduce)
