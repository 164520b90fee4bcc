"""1963. Lines of the last seconds before a kill -9 can be cut off without a `deleted` gap (the rest of 1513).

The agent serves 4,000 lines, and is killed at once. The log then loses its second half. --control stops the agent with
SIGTERM.
"""

# varies: race

import os
import signal
import time

from single_node import Cluster, append_lines, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, window = create_lines(start_time, 4000), (start_time + 2499.5, start_time + 3499.5)
    write_log(path, lines[:10])
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    time.sleep(2)
    append_lines(path, lines[10:])
    assert count_window(cluster, *window) == ("complete", 1000, [])
    cluster.stop_agent(signal.SIGTERM if is_control else signal.SIGKILL)
    os.truncate(path, sum(len(line) + 1 for line in lines[:2000]))
    return check_lost_window(cluster.start_agent(), window, 1000)


run_check(check)
