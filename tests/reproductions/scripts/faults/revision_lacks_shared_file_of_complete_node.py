"""1905. While a shared file's owner is `pending`, a revision calls its other reader `complete` without that file's
lines.

The owner must pause between two starts of the query, so the script tries several delays. With --control, the other
reader pauses.
"""

# stall timeout: default
# varies: race

import os
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

LINE_COUNT = 50


def reproduce(is_control):
    with Cluster(["coordinator", "owner", "reader"]) as cluster:
        start = get_micros() - 10**8
        cluster.append_lines("owner", [format_line(start + index, "failed") for index in range(LINE_COUNT)])
        os.link(f"{cluster.get_log_directory('owner')}/app.log", f"{cluster.get_log_directory('reader')}/app.log")
        cluster.set_coordinators(["coordinator"])
        cluster.start_agents()
        paused_name, deadline, delay = "reader" if is_control else "owner", time.time() + 25, 0.01
        while time.time() < deadline:
            query = cluster.start_query("stats", "failed", "--revisions", "--stall-timeout", "20s")
            time.sleep(delay)
            cluster.pause_agent(paused_name)
            time.sleep(0.2)
            cluster.resume_agent(paused_name)
            summaries = [record for record in read_records(query) if record["type"] == "summary"]
            for summary in summaries:
                is_complete = any(
                    node["status"] == "complete"
                    for node in summary["coverage"]["nodes"]
                    if node["node"] != "coordinator"
                )
                if is_complete and summary["count"]["total"] != LINE_COUNT:
                    return (
                        False,
                        f"{LINE_COUNT} lines in each revision with a complete reader",
                        describe_summary(summary),
                    )
            # An early revision shows that the pause preceded the query's last round.
            delay *= 1.15 if len(summaries) > 1 else 0.85
        return True, f"{LINE_COUNT} lines in each revision with a complete reader", "the same"


run_reproduction(reproduce)
