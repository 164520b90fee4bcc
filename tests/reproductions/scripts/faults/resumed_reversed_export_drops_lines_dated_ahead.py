"""2007. A resumed reversed export omits lines that were on disk, and is `complete`, if their node could not save its
snapshot's bounds and their log is dated ahead.

The worker's log has local time with a `Z`, one hour ahead of UTC, and grows. The reader pauses for longer than
--timeout, and the worker restarts with a full state disk, or with --lose-state without its state. The control has only
the pause and the restart.
"""

# needs: root
# seconds: 20

import os
import shutil
import subprocess
import sys
import time

from fault_cluster import Cluster, describe_summary, format_time, get_micros, read_records, run_reproduction

HOUR = 3600 * 10**6


def format_entry(micros, message):
    return f"{format_time(micros)} INFO {message}\n"


def reproduce(is_control):
    loses_state = "--lose-state" in sys.argv and not is_control
    with Cluster(["coordinator", "worker"]) as cluster:
        state_directory, now = f"{cluster.root}/state/worker", get_micros()
        os.makedirs(state_directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "none", state_directory], check=True)
        try:
            earlier = [format_entry(now - 900 * 10**6 + index, f"item early {index}") for index in range(100_000)]
            ahead = [format_entry(now + index * 500_000, f"item ahead {index}") for index in range(-100, 7200)]
            cluster.append_lines("coordinator", earlier)
            cluster.append_lines("worker", ahead)
            cluster.start_agents()
            cluster.set_coordinators(["coordinator"])
            cluster.wait_until_indexed()
            if not is_control and not loses_state:
                subprocess.run(["dd", "if=/dev/zero", f"of={state_directory}/filler"], capture_output=True)
            export = cluster.start_query("search", "item", "--reverse", "--limit", "all", "--timeout", "2s")
            records = read_records(export, 10)
            for _ in range(80):
                cluster.append_lines("worker", [format_entry(get_micros() + HOUR, "item new")])
                time.sleep(0.1)
            cluster.stop_agent("worker")
            if loses_state:
                shutil.rmtree(state_directory, ignore_errors=True)
            cluster.start_agents(["worker"])
            records += read_records(export)
        finally:
            subprocess.run(["umount", "--lazy", state_directory], check=True)
        absent_count = len(set(earlier + ahead) - {record["text"] + "\n" for record in records[:-1]})
        return (
            absent_count == 0 and export.returncode == 0 or export.returncode == 3 and not is_control,
            "each line that was on disk at the start, or exit code 3",
            f"{absent_count} are absent, exit code {export.returncode}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
