"""2507. A late node omits a log's last line without a timestamp if `copytruncate` runs before the query arrives.

The line is on disk 300 ms before the query starts, and the log starts with a dated record. The copy's modification time
is taken for the line's exact write time. With --until, the log has no timestamp and the query has `--until now`. The
control renames the log. With --touch (2453), the log only gets a new modification time.
"""

import os
import shutil
import sys
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction


def reproduce(is_control):
    has_until, is_touched = "--until" in sys.argv, "--touch" in sys.argv
    with Cluster(["coordinator", "worker"]) as cluster:
        path = f"{cluster.get_log_directory('worker')}/app.log"
        banner = [] if has_until else [format_line(get_micros() - 600 * 10**6, "job started")]
        cluster.append_lines("worker", banner + [f"job step {number} done\n" for number in range(50)])
        cluster.set_coordinators(["coordinator"])
        cluster.start_agents()
        cluster.wait_until_indexed()
        time.sleep(1.5)
        cluster.pause_agent("worker")
        os.waitpid(cluster.agents["worker"].pid, os.WUNTRACED)
        cluster.append_lines("worker", ["job crashed\n"])
        time.sleep(0.3)
        query = cluster.start_query("search", "crashed", *["--until", "now"] * has_until, "--stall-timeout", "30s")
        time.sleep(2.5)
        if is_control:
            os.rename(path, f"{path}.1")
        elif is_touched:
            os.utime(path)
        else:
            shutil.copy(path, f"{path}.1")
        open(path, "a" if is_touched else "w").close()
        cluster.resume_agent("worker")
        summary = read_records(query)[-1]
        is_correct = summary["count"]["total"] == 1 or summary["status"] != "complete"
        return is_correct, "the line, or a gap", describe_summary(summary)


run_reproduction(reproduce)
