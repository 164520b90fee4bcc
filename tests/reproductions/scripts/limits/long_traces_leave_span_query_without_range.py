"""2624. Beside long traces that overlap, a query of spans reads the log dozens of times, and covers little in time.

Each of 60 workers logs 30,000 events under one trace ID throughout the window, beside 30,000 short requests.
--control runs the same 60 jobs one after the other.
"""

# seconds: 45

import os
import time

from limit_cluster import Cluster, describe_result, format_span_id, format_time, format_trace_id, run_main

SECOND_COUNT, JOB_COUNT = 3000, 60
JOB_EVENTS_PER_SECOND, REQUESTS_PER_SECOND = 300, 10
MAX_READ_FACTOR = 10


def write_log(path, node_index, start, is_sequential):
    events_per_job = SECOND_COUNT * JOB_EVENTS_PER_SECOND // JOB_COUNT
    with open(path, "w") as file:
        for second in range(SECOND_COUNT):
            events = range(second * JOB_EVENTS_PER_SECOND, (second + 1) * JOB_EVENTS_PER_SECOND)
            requests = range(second * REQUESTS_PER_SECOND, (second + 1) * REQUESTS_PER_SECOND)
            spans = [(it // events_per_job if is_sequential else it % JOB_COUNT, it) for it in events]
            spans += [(JOB_COUNT + it, 10**9 + it) for it in requests]
            prefix = f'{{"time":"{format_time(start + second)}","msg":"work"'
            for trace, span in spans:
                span_id = format_span_id(2 * span + node_index)
                file.write(f'{prefix},"trace_id":"{format_trace_id(trace)}","span_id":"{span_id}"}}\n')


def reproduce(is_control):
    with Cluster(["a", "b"]) as cluster:
        start = time.time() - 3300
        for index, name in enumerate(cluster.node_names):
            write_log(cluster.get_log_path(name), index, start, is_control)
        cluster.start_agents()
        cluster.wait_until_indexed()
        query = ["traces", "{work}", "--value", "duration"]
        whole = cluster.run_query(*query)
        timeout = f"{round(whole['seconds'] * 400)}ms"
        shortened = cluster.run_query(*query, "--timeout", timeout)
        log_bytes = sum(os.path.getsize(cluster.get_log_path(name)) for name in cluster.node_names)
    factor = whole["stats"]["log_bytes_read"] / log_bytes
    print(f"observed: the query has read {factor:.1f} times the logs: {describe_result(whole)}")
    print(f"observed: with --timeout {timeout}: {describe_result(shortened)}")
    return factor > MAX_READ_FACTOR


run_main(reproduce)
