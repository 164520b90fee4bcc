"""1453. A follower ends `complete`, without any gap, after lines were written and deleted on a node that was paused at
its start.

With --rotate, the follower has a `path:` filter, and the log is only rotated. The control pauses the node 2 s later,
after the first poll. The deletion is then a `gone` gap, and the rotated lines are printed.
"""

# seconds: 10
# stall timeout: default
# varies: race

import os
import signal
import sys
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

NEW_LINE_COUNT = 50


def reproduce(is_control):
    with Cluster(["coordinator", "worker"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros() - 7200 * 10**6, "old item")])
        cluster.append_lines("worker", [format_line(get_micros() - 7200 * 10**6, "job started")], "job.log")
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        if not is_control:
            cluster.pause_agent("worker")
        is_rotation, path = "--rotate" in sys.argv, f"{cluster.get_log_directory('worker')}/job.log"
        follower = cluster.start_query(
            "search", "path:*.log item" if is_rotation else "item", "--follow", "--limit", "all"
        )
        time.sleep(2)
        cluster.pause_agent("worker")
        time.sleep(1)
        cluster.append_lines(
            "worker", [format_line(get_micros(), f"job item {index}") for index in range(NEW_LINE_COUNT)], "job.log"
        )
        time.sleep(2)
        if is_rotation:
            os.rename(path, path + ".1")
            open(path, "w").close()
        else:
            os.remove(path)
        cluster.resume_agent("worker")
        cluster.append_lines("worker", [format_line(get_micros(), "late item")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        texts = [record["text"] for record in records if record["type"] == "line"]
        if not any("late item" in text for text in texts):
            raise RuntimeError("the follower did not print the line that was written after the pause")
        job_count, summary = sum("job item" in text for text in texts), records[-1]
        gaps = [
            gap["reason"]
            for node in summary["coverage"]["nodes"]
            for gap in node["gaps"]
            if gap["reason"] != "before_oldest_log"
        ]
        return (
            job_count == NEW_LINE_COUNT or summary["status"] != "complete",
            f"the {NEW_LINE_COUNT} lines that were written after the follower's start, or a gap and exit code 3",
            (
                f"{job_count} of those lines, exit code {follower.returncode}, {describe_summary(summary)} "
                f"gaps={gaps} notices={summary['notices']}"
            ),
        )


run_reproduction(reproduce)
