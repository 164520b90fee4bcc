"""Bug 1429: a node whose disk is slow, but never stops, is named `stalled`.

The incident benchmark's library gives the node a disk of 20 operations a second, and its page cache is cold. Eight
searches run at once. The control leaves the page cache warm.
"""

# seconds: 40
# stall timeout: default
# varies: race

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_cluster import BINARY, Cluster, describe_summary, format_line, get_micros, run_reproduction

SHIM_SOURCE = Path(__file__).parents[4] / "crates/bench/src/commands/incident/host_shim.c"
FILE_COUNT, LINES_PER_FILE, QUERY_COUNT, ROUND_COUNT = 8, 5_000, 8, 2


def evict_pages(directories):
    for path in [path for directory in directories for path in Path(directory).rglob("*") if path.is_file()]:
        with open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def reproduce(is_control):
    with Cluster(["coordinator", "slow"]) as cluster:
        shim_path, start = f"{cluster.root}/shim.so", get_micros() - 1800 * 10**6
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim_path, SHIM_SOURCE, "-ldl"], check=True)
        # The library would delay the program's own pages too.
        Path(BINARY).read_bytes()
        for file_index in range(FILE_COUNT):
            lines = [
                format_line(start + index * 50_000, f"job {index} of {file_index}") for index in range(LINES_PER_FILE)
            ]
            cluster.append_lines("slow", lines, f"worker-{chr(ord('a') + file_index)}.log")
        cluster.start_agents(["coordinator"])
        cluster.spawn_agent("slow", ["env", f"LD_PRELOAD={shim_path}", "DISK_OPERATIONS_PER_SECOND=20"])
        cluster.wait_until_ready("slow")
        cluster.wait_until_indexed()
        cluster.set_coordinators(["coordinator"])
        descriptions = []
        for _ in range(ROUND_COUNT):
            if not is_control:
                evict_pages([cluster.get_log_directory("slow"), f"{cluster.root}/state/slow"])
            with ThreadPoolExecutor(QUERY_COUNT) as executor:
                results = executor.map(lambda it: cluster.run_query("search", f"{1000 + 997 * it}"), range(QUERY_COUNT))
                descriptions += [describe_summary(records[-1]) for _, records in results]
    stalled = [description for description in descriptions if "stalled" in description]
    return not stalled, "no result names a node as stalled", f"{len(stalled)} of {len(descriptions)} do: {stalled[:1]}"


run_reproduction(reproduce)
