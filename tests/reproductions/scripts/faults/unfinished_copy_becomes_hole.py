"""2105. The unfinished copy of an undated log under `copytruncate` becomes a permanent hole, although no line is lost.

The agent has not seen the log grow, so a query during the copy finds it `ambiguous`, as documented. After the
truncation the copy is the log's rotation. In the control, the writer appends its line before the copy starts.
"""

import os
import time

from fault_cluster import Cluster, describe_summary, run_reproduction

LINE_COUNT = 20_000


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        path = f"{cluster.get_log_directory('worker')}/job.log"
        cluster.append_lines("worker", (f"upload {index} done\n" for index in range(LINE_COUNT)), "job.log")
        os.utime(path, (time.time() - 1800,) * 2)
        time.sleep(2.5)
        cluster.start_agents()
        cluster.wait_until_indexed()
        with open(path, "rb", buffering=0) as source, open(f"{path}.1", "wb", buffering=0) as copy:
            # A listing between the start of the copy and the append would recognise the copy.
            cluster.pause_agent("worker")
            if not is_control:
                copy.write(source.read(1 << 17))
                time.sleep(0.05)
            cluster.append_lines("worker", ["upload of the last file done\n"], "job.log")
            cluster.resume_agent("worker")
            cluster.run_query("search", "upload", "--limit", "0")
            copy.write(source.read())
        os.truncate(path, 0)
        cluster.append_lines("worker", ["job finished\n"], "job.log")
        time.sleep(2)
        exit_code, records = cluster.run_query("search", "upload", "--limit", "0")
        gaps = [gap for gap in records[-1]["coverage"]["nodes"][0]["gaps"] if gap["reason"] != "before_oldest_log"]
        return (
            exit_code == 0 and records[-1]["count"]["total"] == LINE_COUNT + 1 and not gaps,
            f"{LINE_COUNT + 1} lines, no gap and exit code 0",
            f"exit code {exit_code}, {describe_summary(records[-1])} gaps={gaps}",
        )


run_reproduction(reproduce)
