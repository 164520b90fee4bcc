"""1522. Lines without timestamps that are in the index get earlier times when the indexer merges their segments.

A log gets one line every 500 s for a week. The script sets each modification time, so that the week takes seconds.
The first 400 lines are indexed with their right times, and are compared after 800 more. --control adds only 100 more.
With --touch (2253), the agent sees one new modification time without growth, and indexes the file again.
"""

# seconds: 50
# varies: race

import os
import signal
import sys
import time

from single_node import Cluster, append_lines, run_check

STEP_SECONDS = 500


def check(root, is_control):
    start_time, path = int(time.time()) - 7 * 86400, f"{root}/logs/uvicorn.log"
    cluster = Cluster(root, "agent", [path]).start_agent()

    def append_and_index(indexes):
        """Returns the time of each line."""
        for index in indexes:
            # A write sets both at once.
            cluster.process.send_signal(signal.SIGSTOP)
            os.waitpid(cluster.process.pid, os.WUNTRACED)
            append_lines(path, [f"INFO:     request w{index}x done"])
            os.utime(path, (start_time + index * STEP_SECONDS,) * 2)
            cluster.process.send_signal(signal.SIGCONT)
            if index == 1150 and "--touch" in sys.argv:
                cluster.count_events("*")
                os.utime(path, (start_time + index * STEP_SECONDS + 1,) * 2)
            cluster.count_events("*")
            if index % 100 == 99:
                cluster.wait_until_indexed()
        time.sleep(3)
        events, summary = cluster.run_query("search", "--since", "all", "-n", "all", "*")
        return summary["status"], {event["text"]: event["time"] for event in events}

    status, first_times = append_and_index(range(400))
    assert status == "complete" and len(set(first_times.values())) > 390
    status, last_times = append_and_index(range(400, 500 if is_control else 1200))
    moved = [
        (text, old_time, last_times[text]) for text, old_time in first_times.items() if last_times[text] != old_time
    ]
    return (
        "no indexed line changes its time",
        f"{len(moved)} of 400 changed, status {status}, last: {moved[-1:]}",
        not moved and (status == "complete" or not is_control),
    )


run_check(check)
