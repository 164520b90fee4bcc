"""1451. A `search --reverse --limit all` that continues on a new coordinator omits a log that was deleted meanwhile,
and is `complete`.

The default trigger is a reader that pauses for longer than `--timeout`. With `--restart`, the coordinator restarts
instead. The control deletes the same log without either trigger.
"""

# seconds: 25

import os
import sys
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

OLD_LINE_COUNT, NEW_LINE_COUNT = 200_000, 20_000


def reproduce(is_control):
    uses_restart = "--restart" in sys.argv
    with Cluster(["coordinator", "worker"]) as cluster:
        start = get_micros() - 1200 * 10**6
        cluster.append_lines(
            "worker", (format_line(start + index * 1000, f"item {index}") for index in range(OLD_LINE_COUNT))
        )
        cluster.append_lines(
            "worker",
            (
                format_line(start + 600 * 10**6 + index * 1000, f"item of job {index}")
                for index in range(NEW_LINE_COUNT)
            ),
            "job.log",
        )
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        timeout = "60s" if is_control or uses_restart else "2s"
        export = cluster.start_query(
            "search", "item", "--reverse", "--limit", "all", "--timeout", timeout, "--stall-timeout", "10s"
        )
        records = read_records(export, 10)
        os.remove(f"{cluster.get_log_directory('worker')}/job.log")
        if uses_restart and not is_control:
            cluster.stop_agent("coordinator")
            cluster.start_agents(["coordinator"])
        time.sleep(6)
        records += read_records(export)
        summary, line_count = records[-1], len(records) - 1
        is_correct = line_count == OLD_LINE_COUNT + NEW_LINE_COUNT or (
            summary["status"] != "complete" and export.returncode == 3
        )
        return (
            is_correct,
            f"{OLD_LINE_COUNT + NEW_LINE_COUNT} lines, or a `gone` gap and exit code 3",
            (
                f"{line_count} lines, exit code {export.returncode}, {describe_summary(summary)} "
                f"notices={summary['notices']}"
            ),
        )


run_reproduction(reproduce)
