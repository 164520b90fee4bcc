"""2349. A late node omits lines without a timestamp that were on disk before the query, if their log starts with a
dated record and keeps growing.

With --until, the query has `--until now`, which also fails in one of ten queries without the agent's pause.
In the control, the log does not grow during the pause.
"""

# stall timeout: default
# varies: race

import sys
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction


def append_steps(cluster, numbers):
    cluster.append_lines("worker", [f"job step {number} done\n" for number in numbers], "job.log")


def reproduce(is_control):
    with Cluster(["coordinator", "worker"]) as cluster:
        cluster.append_lines("worker", [format_line(get_micros() - 600 * 10**6, "job started")], "job.log")
        append_steps(cluster, range(50))
        cluster.set_coordinators(["coordinator"])
        cluster.start_agents()
        cluster.wait_until_indexed()
        time.sleep(1.5)
        append_steps(cluster, [50])
        cluster.run_query("search", "done")
        cluster.pause_agent("worker")
        append_steps(cluster, range(51, 100))
        time.sleep(0.3)
        window = ["--until", "now"] * ("--until" in sys.argv)
        query = cluster.start_query("search", "done", *window, "--stall-timeout", "30s")
        time.sleep(2.5)
        if not is_control:
            append_steps(cluster, [100])
        cluster.resume_agent("worker")
        summary = read_records(query)[-1]
        is_correct = summary["count"]["total"] >= 100 or summary["status"] != "complete"
        return is_correct, "at least 100 lines, or a gap", describe_summary(summary)


run_reproduction(reproduce)
