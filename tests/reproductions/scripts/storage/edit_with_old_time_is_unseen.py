"""1520. An edit of a rotation of over 64 MiB that restores its modification time is not seen by the next query.

The file keeps its length and does not grow. --control leaves the new modification time.
"""

import os
import time

from single_node import Cluster, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 90000, f"{root}/logs/app.log.1"
    lines = create_lines(start_time, 300000, "request done " + "padding " * 25, 0.1)
    lines[150000] = lines[150000].replace("request", "hunter2")
    write_log(path, lines, start_time + 30000)
    write_log(f"{root}/logs/app.log", create_lines(start_time + 30000, 10), start_time + 30010)
    cluster = Cluster(root, "agent", [f"{root}/logs/app.log"]).start_agent()
    cluster.wait_until_indexed()
    time.sleep(3)
    assert cluster.count_events("hunter2") == ("complete", 1)
    status = os.stat(path)
    with open(path, "r+b") as file:
        file.seek(sum(len(line) + 1 for line in lines[:150000]) + lines[150000].index("hunter2"))
        file.write(b"removed")
    if not is_control:
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    observed = cluster.count_events("removed")
    return ("complete", 1), observed, observed == ("complete", 1) if is_control else observed[1] == 1


run_check(check)
