"""2771. A follower is `complete` after lines were written to an idle log and deleted on a node that it lacked.

The node is paused at the follower's start, and the log was idle for two days.
The control pauses the node 2 s later, after the first poll.
"""

# seconds: 12
# stall timeout: default

import os
import signal
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

NEW_LINE_COUNT = 50


def reproduce(is_control):
    file_name, idle_seconds = "job.log", 2 * 86400
    with Cluster(["coordinator", "worker"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros() - 7200 * 10**6, "old item")])
        path = f"{cluster.get_log_directory('worker')}/{file_name}"
        cluster.append_lines("worker", [format_line(get_micros() - idle_seconds * 10**6, "job started")], file_name)
        os.utime(path, (time.time() - idle_seconds,) * 2)
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        if not is_control:
            cluster.pause_agent("worker")
        follower = cluster.start_query("search", "item", "--follow", "--limit", "all")
        time.sleep(2)
        cluster.pause_agent("worker")
        time.sleep(1)
        lines = [format_line(get_micros(), f"job item {index}") for index in range(NEW_LINE_COUNT)]
        cluster.append_lines("worker", lines, file_name)
        time.sleep(2)
        os.remove(path)
        cluster.resume_agent("worker")
        cluster.append_lines("worker", [format_line(get_micros(), "late item")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        *records, summary = read_records(follower)
        texts = [record["text"] for record in records if record["type"] == "line"]
        if not any("late item" in text for text in texts):
            raise RuntimeError("the follower did not print the line that was written after the pause")
        job_count = sum("job item" in text for text in texts)
        return (
            job_count == NEW_LINE_COUNT or summary["status"] != "complete",
            f"the {NEW_LINE_COUNT} lines that were written after the follower's start, or a gap",
            f"{job_count} of those lines, exit code {follower.returncode}, {describe_summary(summary)}",
        )


run_reproduction(reproduce)
