"""2101. logrotate's `compress` dates all lines of a small undated log at its last write, and records it as deleted.

The log has under 64 KiB, and the agent lists the plain rotation while `postrotate` runs. The archive then gets the
modification time that the live file had before the rotation. The default is `copytruncate`. With `--create`, the writer
appends one more line before it reopens. With `--hole`, an older rotation exists, so the node stays `partial`.
The control adds `delaycompress`, and compresses in a second run.
"""

# needs: logrotate

import os
import subprocess
import sys
import time

from fault_cluster import Cluster, describe_summary, run_reproduction

LINE_COUNT = 500


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        path, config_path = f"{cluster.get_log_directory('worker')}/job.log", f"{cluster.root}/logrotate.conf"
        if "--hole" in sys.argv:
            cluster.append_lines("worker", ["job started\n"], "job.log.1")
            os.utime(f"{path}.1", (time.time() - 86400,) * 2)
        cluster.append_lines("worker", (f"upload {index} failed\n" for index in range(LINE_COUNT)), "job.log")
        os.utime(path, (time.time() - 7200,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        cluster.append_lines("worker", ["job finished\n"], "job.log")
        time.sleep(1.5)

        def count_failures(since):
            exit_code, records = cluster.run_query("search", "failed", "--since", since, "--limit", "0")
            return exit_code, records[-1]

        counts = [count_failures(since)[1]["count"]["total"] for since in ("10m", "3h")]
        if counts != [0, LINE_COUNT]:
            raise RuntimeError(f"counts of the last 10 minutes and 3 hours before the rotation: {counts}")
        directives = ["rotate 9", "compress", *["delaycompress"] * is_control]
        if "--create" in sys.argv:
            directives += ["create", "postrotate", f"echo reopening >> {path}.1", "sleep 3", "endscript"]
        else:
            directives += ["copytruncate", "postrotate", "sleep 3", "endscript"]
        with open(config_path, "w") as file:
            file.write("\n".join([f"{path} {{", *directives, "}\n"]))
        for run_index in range(1 + is_control):
            subprocess.run(["logrotate", "--force", "--state", "/dev/null", config_path], check=True)
            cluster.append_lines("worker", [f"job {run_index} started\n"], "job.log")
        exit_code, summary = count_failures("10m")
        gaps = [gap for gap in summary["coverage"]["nodes"][0]["gaps"] if gap["reason"] != "before_oldest_log"]
        return (
            exit_code == 0 and summary["count"]["total"] == 0 and not gaps,
            "no failure in the last 10 minutes, and no gap, as before the rotation",
            f"exit code {exit_code}, {describe_summary(summary)} gaps={gaps}",
        )


run_reproduction(reproduce)
