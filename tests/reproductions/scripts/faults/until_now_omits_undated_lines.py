"""1903. `--until now` omits lines without a timestamp that were on disk before the query, if their log keeps growing.

The agent's pause makes that deterministic. With --healthy there is no pause, and queries repeat until one lacks lines.
With --control, the log does not grow during the pause.
"""

# stall timeout: default
# varies: race

import random
import sys
import threading
import time

from fault_cluster import Cluster, describe_summary, read_records, run_reproduction


def append_steps(cluster, numbers):
    cluster.append_lines("worker", [f"job step {number} done\n" for number in numbers], "job.log")


def query_paused_node(cluster, is_control):
    """Returns the number of lines that were on disk before the query, and its summary."""
    cluster.pause_agent("worker")
    append_steps(cluster, range(50, 100))
    time.sleep(1)
    query = cluster.start_query("search", "done", "--until", "now", "--stall-timeout", "30s")
    time.sleep(3)
    if not is_control:
        append_steps(cluster, [100])
    cluster.resume_agent("worker")
    return 100, read_records(query)[-1]


def query_healthy_node(cluster):
    """Like `query_paused_node`, for the first query that lacks lines, or else the last one."""
    line_count, is_finished, generator = 50, threading.Event(), random.Random(1)

    def write_lines():
        nonlocal line_count
        while not is_finished.wait(0.0005):
            append_steps(cluster, [line_count])
            line_count += 1

    writer, deadline = threading.Thread(target=write_lines), time.time() + 120
    writer.start()
    try:
        while True:
            time.sleep(generator.random() * 1.5)
            expected_count = line_count
            summary = cluster.run_query("stats", "done", "--until", "now")[1][-1]
            if (
                summary["count"]["total"] < expected_count and summary["status"] == "complete"
            ) or time.time() > deadline:
                return expected_count, summary
    finally:
        is_finished.set()
        writer.join()


def reproduce(is_control):
    with Cluster(["coordinator", "worker"]) as cluster:
        append_steps(cluster, range(50))
        cluster.set_coordinators(["coordinator"])
        cluster.start_agents()
        cluster.wait_until_indexed()
        time.sleep(2)
        expected_count, summary = (
            query_healthy_node(cluster) if "--healthy" in sys.argv else query_paused_node(cluster, is_control)
        )
        is_correct = summary["count"]["total"] >= expected_count or summary["status"] != "complete"
        return is_correct, f"at least {expected_count} lines, or a gap", describe_summary(summary)


run_reproduction(reproduce)
