"""2004. Retention's deletion of a day-old rotation makes a node that a follower lacked at its start `partial` for good.

The worker is paused. The control pauses it 2 s later, after the first poll.
"""

# seconds: 12
# stall timeout: default

import os
import signal
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction


def reproduce(is_control):
    with Cluster(["coordinator", "worker"]) as cluster:
        directory = cluster.get_log_directory("worker")
        for file_name, age in [("app.log.1", 86400), ("app.log", 7200)]:
            cluster.append_lines("worker", [format_line(get_micros() - age * 10**6, "old item")], file_name)
            os.utime(f"{directory}/{file_name}", (time.time() - age,) * 2)
        cluster.append_lines("coordinator", [format_line(get_micros(), "started")])
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        if not is_control:
            cluster.pause_agent("worker")
        follower = cluster.start_query("search", "item", "--follow", "--limit", "all")
        time.sleep(2)
        cluster.pause_agent("worker")
        time.sleep(1)
        os.remove(f"{directory}/app.log.1")
        time.sleep(1)
        cluster.resume_agent("worker")
        cluster.append_lines("worker", [format_line(get_micros(), "late item")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        return (
            (len(records) - 1, follower.returncode) == (1, 0),
            "1 line and exit code 0",
            f"{len(records) - 1} lines, exit code {follower.returncode}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
