"""1909. A shared file of under 64 bytes that grows between its readers' snapshots counts twice in a `complete` result.

With --control, its first line has over 64 bytes.
"""

# stall timeout: default
# varies: race

import os
import time

from fault_cluster import Cluster, describe_summary, format_time, get_micros, read_records, run_reproduction


def reproduce(is_control):
    with Cluster(["early", "late"]) as cluster:
        cluster.append_lines(
            "early",
            [
                (
                    f"{format_time(get_micros() - 10**8)} ERROR export "
                    f"failed{' with a timeout of the database' * is_control}\n"
                )
            ],
        )
        os.link(f"{cluster.get_log_directory('early')}/app.log", f"{cluster.get_log_directory('late')}/app.log")
        cluster.set_coordinators(["early"])
        cluster.start_agents()
        time.sleep(4)
        cluster.pause_agent("late")
        query = cluster.start_query("search", "failed", "--stall-timeout", "30s")
        time.sleep(2)
        cluster.append_lines("early", [f"{format_time(get_micros())} INFO export is starting again\n"])
        cluster.resume_agent("late")
        summary = read_records(query)[-1]
        return (
            summary["returned"] == 1 or summary["status"] != "complete",
            "one line, or a gap",
            describe_summary(summary),
        )


run_reproduction(reproduce)
