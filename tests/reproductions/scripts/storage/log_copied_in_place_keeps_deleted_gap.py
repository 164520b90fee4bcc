"""2088. A log that is written again in place stays a hole if a listing has seen the copy in progress.

The log gets its own bytes again, as with `cp backup app.log` or `scp`, and a query runs when half are written. With
--control, the log is deleted before the copy.
"""

import os
import pathlib
import time

from single_node import Cluster, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    window, expected = (start_time - 0.5, start_time + 3000), ("complete", 3000, [])
    write_log(path, create_lines(start_time, 3000), start_time + 3000)
    content = pathlib.Path(path).read_bytes()
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window) == expected
    if is_control:
        os.remove(path)
        count_window(cluster, *window)
    with open(path, "wb", buffering=0) as file:
        file.write(content[: len(content) // 2])
        count_window(cluster, *window)
        file.write(content[len(content) // 2 :])
    cluster.wait_until_indexed()
    observed = count_window(cluster, *window)
    return f"(status, count, gaps) = {expected}", observed, observed == expected


run_check(check)
