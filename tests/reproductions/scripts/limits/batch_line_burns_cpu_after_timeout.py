"""1490. A line with N trace IDs costs time in N squared, and a node goes on with it long after the query has ended.

One line of 2 MB lists the 60,000 requests of a batch. With `--control`, 600 lines list 100 requests each.
"""

# seconds: 60
# varies: latency

import time

from limit_cluster import Cluster, describe_result, format_event, format_trace_id, run_main

TRACE_COUNT, TIMEOUT_SECONDS, MAX_OBSERVED_SECONDS = 60_000, 3, 60


def reproduce(is_control):
    batch_size = 100 if is_control else TRACE_COUNT
    with Cluster(["api", "worker"]) as cluster:
        start = time.time() - 1800
        with open(cluster.get_log_path("api"), "w") as file:
            file.writelines(
                format_event(start + index / 1000, level="info", trace_id=format_trace_id(index), msg="enqueued")
                for index in range(TRACE_COUNT)
            )
        with open(cluster.get_log_path("worker"), "w") as file:
            file.writelines(
                format_event(
                    start + 100 + first / 1000,
                    level="error",
                    trace_id=[format_trace_id(first + index) for index in range(batch_size)],
                    msg="flush failed",
                )
                for first in range(0, TRACE_COUNT, batch_size)
            )
        cluster.start_agents()
        cluster.wait_until_indexed()
        result = cluster.run_query(
            "traces",
            "{level:error}",
            "--by",
            "first_error.service",
            "--timeout",
            f"{TIMEOUT_SECONDS}s",
            "--coordinator",
            "api",
        )
        busy_seconds = 0
        while busy_seconds < MAX_OBSERVED_SECONDS:
            cpu_seconds = cluster.get_cpu_seconds("worker")
            time.sleep(2)
            if cluster.get_cpu_seconds("worker") - cpu_seconds < 0.1:
                break
            busy_seconds += 2
        cpu_seconds = cluster.get_cpu_seconds("worker")
    print("expected: the worker's agent is idle within 4 s after the query has ended")
    print(
        f"observed: busy for {busy_seconds} s afterwards, {cpu_seconds:.0f} s of CPU time in all; "
        f"{describe_result(result)}"
    )
    return busy_seconds > 4


run_main(reproduce)
