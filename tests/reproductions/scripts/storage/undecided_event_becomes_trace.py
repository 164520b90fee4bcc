"""1511. With the index, undecided events that have no trace ID form a trace `unknown-0000000000000000`.

A service logs requests with trace IDs. After some errors, a library's logger writes a line with a level and no
timestamp or ID, whose boundary is undecided. --control gives that line a timestamp.
"""

import time

from single_node import Cluster, format_time, run_check, write_log


def check(root, is_control):
    start_time, lines = time.time() - 1800, []
    for index in range(600):
        timestamp = format_time(start_time + index, 3)
        lines.append(f"{timestamp} INFO checkout started trace_id={index + 1:08x}5e41aa07c3d94b1f8e6a2c70")
        lines.append(f"{timestamp} INFO checkout completed trace_id={index + 1:08x}5e41aa07c3d94b1f8e6a2c70")
        if index % 100 == 50:
            lines += [
                f"{timestamp} ERROR refresh of rates failed",
                f"{timestamp} " * is_control + "WARN retrying the connection",
            ]
    write_log(f"{root}/logs/app.log", lines, start_time + 600)
    cluster = Cluster(root, "indexed", [f"{root}/logs/*.log"]).start_agent()
    cluster.wait_until_indexed()
    # No line with "retrying" has a trace ID, and the file has 600 traces.
    expected = {"{retrying} times 2": 0, '{retrying} and not {"checkout completed"}': 0, "{*}": 600}
    observed, is_correct = {}, True
    for pattern, count in expected.items():
        _records, summary = cluster.run_query("traces", "-n", "0", pattern)
        observed[pattern] = (summary["status"], summary["count"])
        is_correct &= summary["count"]["total"] == count
        if is_control:
            is_correct &= (
                summary["status"] == "complete" and summary["count"]["exact"] and summary["count"]["certain"] == count
            )
    return expected, observed, is_correct


run_check(check)
