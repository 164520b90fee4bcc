"""1526. On a node of 0.25 GB a day, the index of the generator's `realistic` logs takes over 7% of their size.

--control generates the default logs. The gzip checkpoints are not counted.
"""

# seconds: 20
# varies: race

import glob
import gzip
import os
import subprocess

from single_node import BINARY, Cluster, run_check


def check(root, is_control):
    subprocess.run(
        [
            BINARY,
            "generate",
            "--logs",
            f"{root}/generated",
            "--nodes",
            "2",
            "--only",
            "0",
            "--gigabytes-per-day",
            "0.25",
            "--history",
            "12h",
            *["--variant", "realistic"] * (not is_control),
        ],
        check=True,
        capture_output=True,
    )
    log_bytes = sum(
        len((gzip.open if path.endswith(".gz") else open)(path, "rb").read())
        for path in glob.glob(f"{root}/generated/*/*.log*")
    )
    cluster = Cluster(root, "agent", [f"{root}/generated/*/*.log"]).start_agent()
    cluster.wait_until_indexed()
    share = sum(map(os.path.getsize, glob.glob(f"{cluster.index_directory}/*.segment"))) / log_bytes
    return "at most 7%", f"{share:.1%} of {log_bytes / 1e6:.0f} MB", share <= 0.07


run_check(check)
