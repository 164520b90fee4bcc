"""2003. A compression into a temporary name, as the kubelet's, gives a follower a false and permanent `gone` gap.

The temporary file is empty for 1.5 s, so that a listing sees it. The control writes to the archive's final name.
"""

# seconds: 10

import gzip
import os
import signal
import time
from pathlib import Path

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

LINE_COUNT = 10


def reproduce(is_control):
    with Cluster(["node"]) as cluster:
        path = f"{cluster.get_log_directory('node')}/0.log"
        lines = [format_line(get_micros(), f"item {index}") for index in range(LINE_COUNT)]
        cluster.append_lines("node", lines, "0.log")
        cluster.start_agents()
        follower = cluster.start_query("search", "item", "--follow", "--limit", "all")
        records = read_records(follower, LINE_COUNT)
        rotated_path = path + time.strftime(".%Y%m%d-%H%M%S")
        os.rename(path, rotated_path)
        Path(path).touch()
        time.sleep(2)
        output_path = rotated_path + (".gz" if is_control else ".tmp")
        with open(output_path, "wb") as output:
            time.sleep(1.5)
            output.write(gzip.compress(Path(rotated_path).read_bytes()))
        os.rename(output_path, rotated_path + ".gz")
        os.remove(rotated_path)
        time.sleep(2)
        follower.send_signal(signal.SIGINT)
        records += read_records(follower)
        return (
            (len(records) - 1, follower.returncode) == (LINE_COUNT, 0),
            f"{LINE_COUNT} lines and exit code 0",
            f"{len(records) - 1} lines, exit code {follower.returncode}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
