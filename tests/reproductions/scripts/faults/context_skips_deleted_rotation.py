"""Bug 2603: context lines skip a deleted rotation, and the result is `complete` without a gap.

The agent has listed `app.log.1` and knows of its deletion. The match is the second line of `app.log`, and the hole ends
before the window. `search -C 3` and `context` then return the last lines of `app.log.2` as the match's neighbours. An
unreadable or damaged rotation in that position is a gap.

The control deletes nothing.
"""

import json
import os

from fault_cluster import Cluster, format_line, format_time, get_micros, run_reproduction, wait_until

MINUTE, LINES_PER_FILE = 60 * 10**6, 60
MATCH_INDEX = 2 * LINES_PER_FILE + 1


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        start, directory = get_micros() - 4 * LINES_PER_FILE * MINUTE, cluster.get_log_directory("worker")
        for file_index, name in enumerate(["app.log.2", "app.log.1", "app.log"]):
            indexes = range(file_index * LINES_PER_FILE, (file_index + 1) * LINES_PER_FILE)
            lines = [format_line(start + index * MINUTE, "job finished", index=index) for index in indexes]
            cluster.append_lines("worker", lines, name)
            os.utime(f"{directory}/{name}", ns=((start + indexes[-1] * MINUTE) * 1000,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if not is_control:
            os.remove(f"{directory}/app.log.1")
            wait_until(lambda: cluster.run_query("stats", "--since", "all")[0] == 3, "the agent reports the hole")
        since = format_time(start + (MATCH_INDEX - 1) * MINUTE)
        results = {"search": cluster.run_query("search", f"index:{MATCH_INDEX}", "-C", "3", "--since", since)[1]}
        match = next(record for record in results["search"][:-1] if not record.get("context"))
        results["context"] = cluster.run_query("context", match["id"], "--time", match["time"], "-C", "3")[1]
    expected_indexes, outcomes = list(range(MATCH_INDEX - 3, MATCH_INDEX + 4)), {}
    for command, (*lines, summary) in results.items():
        indexes = sorted(json.loads(line["text"])["index"] for line in lines)
        outcomes[command] = indexes, summary["status"], [caveat["kind"] for caveat in summary.get("caveats", [])]
    return (
        all(indexes == expected_indexes or (caveats and not is_control) for indexes, _, caveats in outcomes.values()),
        f"the lines {expected_indexes}, or a caveat",
        outcomes,
    )


run_reproduction(reproduce)
