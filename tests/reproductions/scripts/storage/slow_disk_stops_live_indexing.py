"""2441. A compaction that reads a slow, cold disk keeps the indexer from the live log for minutes.

The incident benchmark's library delays each read from the disk by 2 s. --control leaves the page cache warm.
"""

# seconds: 40
# varies: latency

import glob
import os
import subprocess
import time
from pathlib import Path

from single_node import BINARY, Cluster, append_lines, create_lines, run_check

SHIM_SOURCE = Path(__file__).parents[4] / "crates/bench/src/commands/incident/host_shim.c"
# Each append is indexed at once, and eight segments are built again as one.
LINES_PER_APPEND = 25_000
TIMEOUT_SECONDS = 60


def evict_pages(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check(root, is_control):
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", f"{root}/shim.so", SHIM_SOURCE, "-ldl"], check=True)
    # The library would delay the program's own pages too.
    Path(BINARY).read_bytes()
    log_path = f"{root}/logs/app.log"
    start_time = time.time() - 600
    append_lines(log_path, create_lines(start_time - 1, 1))
    cluster = Cluster(root, "agent", [log_path])
    cluster.start_agent(environment={"LD_PRELOAD": f"{root}/shim.so", "DISK_OPERATIONS_PER_SECOND": "0.5"})
    cluster.wait_until_indexed()
    expected = f"each append is indexed within {TIMEOUT_SECONDS} s"
    for index in range(11):
        if index == 7 and not is_control:
            for path in [log_path, *glob.glob(f"{cluster.index_directory}/*.segment")]:
                evict_pages(path)
        message = "the request was handled without an error by the worker"
        append_lines(log_path, create_lines(start_time + 25 * index, LINES_PER_APPEND, message, step=0.001))
        try:
            cluster.wait_until_indexed(timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            return expected, f"append {index} was not", False
    return expected, expected, True


run_check(check)
