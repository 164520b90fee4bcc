"""1516. The `deleted` gap of an indexed log starts at its first line's time, and not at its oldest line's.

A syslog-like file gets 500 lines that a client has buffered for 10 minutes, just after a rotation. The file is then
deleted. --control puts those lines first in the file.
"""

import os
import time

from single_node import Cluster, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, late_lines = create_lines(start_time, 4000), create_lines(start_time - 600, 500, "buffered")
    window, position = (start_time - 700, start_time - 50), 0 if is_control else 10
    write_log(f"{path}.2", create_lines(start_time - 1000, 1000), start_time)
    write_log(f"{path}.1", lines[:position] + late_lines + lines[position:], start_time + 4000)
    write_log(path, create_lines(start_time + 4000, 1000), start_time + 5000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window, "buffered") == ("complete", 500, [])
    os.remove(f"{path}.1")
    return check_lost_window(cluster, window, 500, "buffered")


run_check(check)
