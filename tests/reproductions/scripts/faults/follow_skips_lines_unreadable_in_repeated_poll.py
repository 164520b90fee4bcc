"""1459. A follower skips lines without a gap if its coordinator restarts during a poll, and their log is unreadable
when that poll is repeated.

The log is readable again 3 s later. The control makes it unreadable for as long, and leaves out the restart.
"""

# needs: root
# seconds: 20
# stall timeout: default
# varies: race

import os
import signal
import subprocess
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

NEW_LINE_COUNT, UNPRIVILEGED_ID = 50, 65534


def reproduce(is_control):
    with Cluster(["coordinator", "worker", "other"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros() - 600 * 10**6, "old item")])
        cluster.start_agents(["coordinator", "other"])
        # File modes do not apply to root.
        identity = {"user": UNPRIVILEGED_ID, "group": UNPRIVILEGED_ID, "extra_groups": []} if os.geteuid() == 0 else {}
        if identity:
            os.makedirs(f"{cluster.root}/state/worker")
            subprocess.run(["chown", "-R", f"{UNPRIVILEGED_ID}:{UNPRIVILEGED_ID}", cluster.root], check=True)
        cluster.spawn_agent("worker", **identity)
        cluster.wait_until_ready("worker")
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        follower = cluster.start_query("search", "item", "--follow", "--stall-timeout", "30s")
        time.sleep(2)
        # The next poll has the new lines, and waits for the paused node.
        follower.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        cluster.pause_agent("other")
        cluster.append_lines(
            "worker", [format_line(get_micros(), f"new item {index}") for index in range(NEW_LINE_COUNT)]
        )
        follower.send_signal(signal.SIGCONT)
        time.sleep(2)
        if not is_control:
            cluster.stop_agent("coordinator")
        cluster.resume_agent("other")
        time.sleep(0.5)
        directory = cluster.get_log_directory("worker")
        os.chmod(directory, 0)
        if not is_control:
            cluster.start_agents(["coordinator"])
        time.sleep(3)
        os.chmod(directory, 0o755)
        cluster.append_lines("worker", [format_line(get_micros(), "late item")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        texts = [record["text"] for record in records if record["type"] == "line"]
        if not any("late item" in text for text in texts):
            raise RuntimeError("the follower did not print the line that was written after the log became readable")
        new_count, summary = sum("new item" in text for text in texts), records[-1]
        return (
            new_count == NEW_LINE_COUNT or summary["status"] != "complete",
            f"the {NEW_LINE_COUNT} new lines, or a gap",
            (
                f"{new_count} of them, exit code {follower.returncode}, {describe_summary(summary)} "
                f"notices={summary['notices']}"
            ),
        )


run_reproduction(reproduce)
