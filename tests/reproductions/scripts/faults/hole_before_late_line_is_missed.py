"""Bug 2877: a deleted rotation is no hole for context lines if its first line, or that of the next file, is late.

The first line of `app.log` was logged after a boot, before the clock was set. `app.log.1` is deleted, and the agent
reports that hole. `search -C 3` still gives lines of `app.log.2` as neighbours, and is `complete`.
With --late-in-deleted-file, that line is the first of `app.log.1`.

The control gives the line the right time.
"""

import json
import os
import sys

from fault_cluster import Cluster, format_line, format_time, get_micros, run_reproduction, wait_until

MINUTE, LINES_PER_FILE = 60 * 10**6, 60
MATCH_INDEX = 2 * LINES_PER_FILE + 1


def reproduce(is_control):
    start = get_micros() - 4 * LINES_PER_FILE * MINUTE
    times = [start + index * MINUTE for index in range(3 * LINES_PER_FILE)]
    if not is_control:
        times[LINES_PER_FILE * (1 if "--late-in-deleted-file" in sys.argv else 2)] = start - 600 * MINUTE
    with Cluster(["worker"]) as cluster:
        directory = cluster.get_log_directory("worker")
        for file_index, name in enumerate(["app.log.2", "app.log.1", "app.log"]):
            indexes = range(file_index * LINES_PER_FILE, (file_index + 1) * LINES_PER_FILE)
            cluster.append_lines("worker", [format_line(times[it], "job finished", index=it) for it in indexes], name)
            os.utime(f"{directory}/{name}", ns=(times[indexes[-1]] * 1000,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        os.remove(f"{directory}/app.log.1")
        wait_until(
            lambda: cluster.run_query("search", "index:90", "--since", "all")[1][-1]["count"]["total"] == 0,
            "the agent has listed the deletion",
        )
        since = format_time(times[MATCH_INDEX])
        *lines, summary = cluster.run_query("search", f"index:{MATCH_INDEX}", "-C", "3", "--since", since)[1]
    indexes = sorted(json.loads(line["text"])["index"] for line in lines)
    return summary["status"] == "partial", "`partial`", f"`{summary['status']}` with the lines {indexes}"


run_reproduction(reproduce)
