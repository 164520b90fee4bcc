"""1460. A follower exits with 1 at once if its only coordinator restarts during its first search, although it should
wait for 2 minutes.

A paused node prolongs that search. The control pauses the node and restarts the coordinator during a later poll.
"""

# stall timeout: default
# varies: race

import signal
import time

from fault_cluster import Cluster, format_line, get_micros, read_records, run_reproduction


def reproduce(is_control):
    with Cluster(["coordinator", "worker"]) as cluster:
        cluster.append_lines("worker", [format_line(get_micros() - 600 * 10**6, "old item")])
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        if not is_control:
            cluster.pause_agent("worker")
        follower = cluster.start_query("search", "item", "--follow", "--stall-timeout", "30s")
        time.sleep(1.5)
        cluster.pause_agent("worker")
        time.sleep(1.5)
        cluster.stop_agent("coordinator", signal.SIGTERM)
        cluster.resume_agent("worker")
        time.sleep(2)
        cluster.start_agents(["coordinator"])
        cluster.append_lines("worker", [format_line(get_micros(), "new item")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        line_count = sum(record["type"] == "line" for record in read_records(follower))
        return (
            line_count == 2 and follower.returncode == 0,
            "2 lines and exit code 0",
            (
                f"{line_count} lines, exit code {follower.returncode}, "
                f"stderr={follower.stderr.read().decode().strip()[-150:]!r}"
            ),
        )


run_reproduction(reproduce)
