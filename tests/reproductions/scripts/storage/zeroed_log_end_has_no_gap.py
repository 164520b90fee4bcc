"""2082. Listed lines that a power loss has replaced with NUL bytes leave no `deleted` gap.

While the agent is down, the last 1,000 lines become NUL bytes, as when the file's size reached the disk and its data
did not. The service then logs 100 lines. --control cuts the lines off instead.
"""

import os
import signal
import time

from single_node import Cluster, append_lines, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, window = create_lines(start_time, 3000), (start_time + 2099.5, start_time + 2899.5)
    write_log(f"{path}.1", create_lines(start_time - 1000, 1000), start_time)
    write_log(path, lines, start_time + 3000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window) == ("complete", 800, [])
    cluster.stop_agent(signal.SIGTERM)
    length = os.path.getsize(path)
    os.truncate(path, sum(len(line) + 1 for line in lines[:2000]))
    if not is_control:
        os.truncate(path, length)
    append_lines(path, create_lines(start_time + 4000, 100))
    return check_lost_window(cluster.start_agent(), window, 800)


run_check(check)
