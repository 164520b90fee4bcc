"""1458. A follower that has printed every line ends `partial` with a `gone` gap after an ordinary rotation with
compression.

The archive is empty until the compressor flushes its first output, which takes 1.5 s here. With --logrotate, logrotate
and xz rotate a log of 30 MB instead. The control rotates without compression.
"""

# seconds: 15

import gzip
import os
import signal
import subprocess
import sys
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        path, start = f"{cluster.get_log_directory('worker')}/app.log", get_micros() - 600 * 10**6
        cluster.append_lines(
            "worker",
            (
                format_line(start + index, f"request {index}")
                for index in range(350_000 if "--logrotate" in sys.argv else 100)
            ),
        )
        cluster.start_agents()
        cluster.wait_until_indexed()
        follower = cluster.start_query("search", "item", "--follow")
        time.sleep(2)
        cluster.append_lines("worker", [format_line(get_micros(), "item before the rotation")])
        time.sleep(2)
        if "--logrotate" in sys.argv:
            with open(f"{cluster.root}/logrotate.conf", "w") as file:
                file.write(
                    f"{path} {{\nrotate 7\ncreate\n"
                    + "compress\ncompresscmd /usr/bin/xz\ncompressext .xz\n" * (not is_control)
                    + "}\n"
                )
            subprocess.run(
                [
                    "logrotate",
                    "--force",
                    "--state",
                    f"{cluster.root}/logrotate.state",
                    f"{cluster.root}/logrotate.conf",
                ],
                check=True,
            )
        else:
            os.rename(path, path + ".1")
            open(path, "w").close()
            if not is_control:
                with open(path + ".1.gz", "wb") as archive:
                    time.sleep(1.5)
                    archive.write(gzip.compress(open(path + ".1", "rb").read()))
                os.remove(path + ".1")
        time.sleep(2)
        cluster.append_lines("worker", [format_line(get_micros(), "item after the rotation")])
        time.sleep(4)
        follower.send_signal(signal.SIGINT)
        records = read_records(follower)
        summary = records[-1]
        return (
            summary["status"] == "complete" and len(records) == 3,
            "2 lines, `complete` and exit code 0",
            (
                f"{len(records) - 1} lines, exit code {follower.returncode}, {describe_summary(summary)} "
                f"notices={summary['notices']}"
            ),
        )


run_reproduction(reproduce)
