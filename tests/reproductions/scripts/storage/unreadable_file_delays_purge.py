"""1521. While any file is an `unreadable` gap, the index keeps the copy of a deleted log's errors for 10 minutes.

Another stream has a four-month-old rotation in zip format. --control leaves that file out.
"""

# seconds: 30

import glob
import os
import time
import zipfile

from single_node import Cluster, format_time, run_check, write_log

TIMEOUT_SECONDS = 30


def check(root, is_control):
    start_time = time.time() - 9000
    write_log(
        f"{root}/logs/payment.log",
        [f"{format_time(start_time + index)} ERROR card 4111 declined" for index in range(1000)],
        start_time + 1000,
    )
    write_log(f"{root}/logs/legacy.log", [])
    if not is_control:
        with zipfile.ZipFile(f"{root}/logs/legacy.log.1.zip", "w") as archive:
            archive.writestr("legacy.log.1", "started\n")
        os.utime(archive.filename, (start_time - 10**7, start_time - 10**7))
    cluster = Cluster(root, "agent", [f"{root}/logs/*.log"]).start_agent()
    cluster.wait_until_indexed()

    def list_segments():
        return glob.glob(f"{cluster.index_directory}/*.segment")

    assert list_segments()
    os.remove(f"{root}/logs/payment.log")
    deadline = time.time() + TIMEOUT_SECONDS
    while list_segments() and time.time() < deadline:
        time.sleep(0.5)
    return f"no segment {TIMEOUT_SECONDS} s after the deletion", f"{len(list_segments())} segments", not list_segments()


run_check(check)
