"""1514. Restoring only the start of a deleted log removes its whole `deleted` gap.

A rotation is deleted, and then restored from a backup that was taken while it was live, with a quarter of its lines.
--control restores all lines.
"""

import os
import time

from single_node import Cluster, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, window = create_lines(start_time, 4000), (start_time + 2499.5, start_time + 3499.5)
    write_log(f"{path}.2", create_lines(start_time - 1000, 1000), start_time)
    write_log(f"{path}.1", lines, start_time + 4000)
    write_log(path, create_lines(start_time + 4000, 1000), start_time + 5000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window) == ("complete", 1000, [])
    os.remove(f"{path}.1")
    assert count_window(cluster, *window) == ("partial", 0, ["deleted"])
    time.sleep(2)
    line_count = 4000 if is_control else 1000
    write_log(f"{root}/backup", lines[:line_count], start_time + line_count)
    os.rename(f"{root}/backup", f"{path}.1")
    time.sleep(2)
    return check_lost_window(cluster, window, 1000, is_intact_in_control=True)


run_check(check)
