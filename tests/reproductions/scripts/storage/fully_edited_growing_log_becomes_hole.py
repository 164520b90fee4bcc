"""2089. A log that grows and has all its lines shortened by an edit is a hole, though it has every event.

While the agent is down, the log gains 500 lines, and a word is removed from every line, as with `sed -i`. --control
replaces that word with one of the same length.
"""

import os
import signal
import time

from single_node import Cluster, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, window = create_lines(start_time, 3500), (start_time - 0.5, start_time + 3500)
    write_log(path, lines[:3000], start_time + 3000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window) == ("complete", 3000, [])
    cluster.stop_agent(signal.SIGTERM)
    lines = [line.replace(" done", " XXXX" if is_control else "") for line in lines]
    write_log(f"{root}/edited", lines)
    os.rename(f"{root}/edited", path)
    observed, expected = count_window(cluster.start_agent(), *window), ("complete", 3500, [])
    return f"(status, count, gaps) = {expected}", observed, observed == expected


run_check(check)
