"""1515. A log that is cut short and outgrows its old length between two listings has no `deleted` gap.

While the agent is stopped, the live log loses 2,000 of its 3,000 lines and gains 2,500. --control appends only 1,500.
"""

import os
import signal
import time

from single_node import Cluster, append_lines, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, window = create_lines(start_time, 3000), (start_time + 1499.5, start_time + 2499.5)
    write_log(f"{path}.1", create_lines(start_time - 1000, 1000), start_time)
    write_log(path, lines, start_time + 3000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window) == ("complete", 1000, [])
    cluster.stop_agent(signal.SIGTERM)
    os.truncate(path, sum(len(line) + 1 for line in lines[:1000]))
    append_lines(path, create_lines(start_time + 4000, 1500 if is_control else 2500))
    return check_lost_window(cluster.start_agent(), window, 1000)


run_check(check)
