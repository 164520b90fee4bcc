"""2090. A log without timestamps and rotations that loses its end stays `complete`, with an exact count.

The log loses its last 1,000 lines, and its start remains. With --control, it has timestamps.
"""

import os
import time

from single_node import Cluster, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines = [line if is_control else line.split(" ", 1)[1] for line in create_lines(start_time, 3000)]
    write_log(path, lines, start_time + 3000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert cluster.count_events("*") == ("complete", 3000)
    os.truncate(path, sum(len(line) + 1 for line in lines[:2000]))
    observed, expected = cluster.count_events("*"), ("partial", 2000)
    return f"(status, count) = {expected}", observed, observed == expected


run_check(check)
