"""1906. A follower whose clock is 30 s ahead never prints the lines that a node logs while it is missing at the start.

With --control, the client's clock is right.
"""

# needs: faketime
# stall timeout: default
# varies: race

import signal
import time

from client_clock import start_query_with_offset
from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

LINE_COUNT = 300


def reproduce(is_control):
    with Cluster(["coordinator", "paused"]) as cluster:
        cluster.append_lines("coordinator", [format_line(get_micros() - 10**8, "failed earlier")])
        cluster.append_lines("paused", [format_line(get_micros() - 10**8, "started")])
        cluster.set_coordinators(["coordinator"])
        cluster.start_agents()
        cluster.pause_agent("paused")
        follower = start_query_with_offset(cluster, 0 if is_control else 30, "search", "failed", "--follow")
        read_records(follower, 1)
        cluster.append_lines("paused", [format_line(get_micros(), f"failed {index}") for index in range(LINE_COUNT)])
        time.sleep(1)
        cluster.resume_agent("paused")
        records = read_records(follower, 1)
        time.sleep(3)
        follower.send_signal(signal.SIGINT)
        *lines, summary = records + read_records(follower)
        is_correct = len(lines) == LINE_COUNT or summary["status"] != "complete"
        return (
            is_correct,
            f"the {LINE_COUNT} lines that were logged after the start",
            f"{len(lines)} lines, {describe_summary(summary)}, notices={summary['notices']}",
        )


run_reproduction(reproduce)
