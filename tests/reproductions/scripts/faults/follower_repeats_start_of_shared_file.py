"""2108. A follower prints the first line of a new shared log twice if it has under 64 bytes, and is `complete`.

Two nodes read one file. A poll reaches one of them late, so that it sees a second line. In the control, the first line
has over 64 bytes.
"""

# varies: race

import os
import signal
import time

from fault_cluster import Cluster, describe_summary, format_time, get_micros, read_records, run_reproduction


def reproduce(is_control):
    with Cluster(["first", "second"]) as cluster:
        cluster.append_lines("first", [])
        os.link(*(f"{cluster.get_log_directory(name)}/app.log" for name in cluster.node_names))
        cluster.set_coordinators(["first"])
        cluster.start_agents()
        follower = cluster.start_query("search", "failed", "--follow", "--stall-timeout", "30s")
        time.sleep(2.3)
        cluster.pause_agent("second")
        cause = " with a timeout of the database" * is_control
        cluster.append_lines("first", [f"{format_time(get_micros())} ERROR export failed{cause}\n"])
        time.sleep(2)
        cluster.append_lines("first", [f"{format_time(get_micros())} INFO export is starting again\n"])
        cluster.resume_agent("second")
        time.sleep(3)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        nodes = [record["node"] for record in records[:-1]]
        return (
            len(nodes) == 1 or follower.returncode == 3,
            "the line once, or a gap",
            f"the line from {nodes}, exit code {follower.returncode}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
