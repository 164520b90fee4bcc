"""1452. `search --follow --limit 0` never prints the lines that a node logged after the follower's start and before its
first reply, if that node's agent is down when the first search ends. The follower ends `complete`.

The control leaves out the restart.
"""

# seconds: 10
# stall timeout: default
# varies: race

import signal
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

NEW_LINE_COUNT = 50


def reproduce(is_control):
    with Cluster(["coordinator", "worker", "other"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros() - 600 * 10**6, "old item")])
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        cluster.pause_agent("worker")
        cluster.pause_agent("other")
        follower = cluster.start_query("search", "item", "--follow", "--limit", "0", "--stall-timeout", "30s")
        time.sleep(1.5)
        cluster.append_lines(
            "worker", [format_line(get_micros(), f"early item {index}") for index in range(NEW_LINE_COUNT)]
        )
        time.sleep(0.2)
        cluster.resume_agent("worker")
        time.sleep(1.5)
        if not is_control:
            cluster.stop_agent("worker")
        cluster.resume_agent("other")
        time.sleep(2)
        if not is_control:
            cluster.start_agents(["worker"])
        cluster.append_lines("worker", [format_line(get_micros(), "late item")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        texts = [record["text"] for record in records if record["type"] == "line"]
        if not any("late item" in text for text in texts):
            raise RuntimeError("the follower did not print the line that was written after the restart")
        early_count, summary = sum("early item" in text for text in texts), records[-1]
        return (
            early_count == NEW_LINE_COUNT or summary["status"] != "complete",
            f"the {NEW_LINE_COUNT} lines that were written 1.5 s after the follower's start, or a gap",
            (
                f"{early_count} of them, exit code {follower.returncode}, {describe_summary(summary)} "
                f"notices={summary['notices']}"
            ),
        )


run_reproduction(reproduce)
