"""2001. A reversed export whose reader pauses ends with exit code 1 and no summary if the coordinators run 0.4.0.

$INSITU_PREVIOUS_BINARY is a build of 0.4.0 (7a553fae). With --old-worker only the worker runs it, and the export lacks
that node's remaining lines. The control uses the client of 0.4.0 too.
"""

# needs: previous-binary
# seconds: 20

import os
import sys
import time

import fault_cluster
from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

LINE_COUNT = 200_000


def reproduce(is_control):
    current_binary, previous_binary = fault_cluster.BINARY, os.environ["INSITU_PREVIOUS_BINARY"]
    fault_cluster.BINARY = previous_binary
    with Cluster(["coordinator", "worker"]) as cluster:
        start = get_micros() - 1200 * 10**6
        cluster.append_lines("worker", (format_line(start + index, f"item {index}") for index in range(LINE_COUNT)))
        cluster.spawn_agent("worker")
        fault_cluster.BINARY = current_binary if "--old-worker" in sys.argv else previous_binary
        cluster.start_agents(["coordinator"])
        cluster.wait_until_ready("worker")
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        fault_cluster.BINARY = previous_binary if is_control else current_binary
        export = cluster.start_query("search", "item", "--reverse", "--limit", "all", "--timeout", "2s")
        records = read_records(export, 10)
        time.sleep(8)
        records += read_records(export)
        line_count = sum(record["type"] == "line" for record in records)
        ending = describe_summary(records[-1]) if records[-1]["type"] == "summary" else export.stderr.read().decode()
        return (
            (line_count, export.returncode) == (LINE_COUNT, 0),
            f"{LINE_COUNT} lines and exit code 0",
            f"{line_count} lines, exit code {export.returncode}, {ending.strip()}",
        )


run_reproduction(reproduce)
