"""2103. If a query reaches its timeout before it has chosen a shared file's owner, each line is a `certain` `times 2`.

Two nodes read one file, in which each request has one retry. A third node is paused for longer than `--timeout`, and
the query waits for it. In the control, only one node reads the file.
"""

import os

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

TRACE_COUNT = 200


def reproduce(is_control):
    with Cluster(["first", "second", "paused"]) as cluster:
        start = get_micros() - 600 * 10**6
        lines = (
            format_line(start + index * 1000, "retrying", trace_id=f"{(index + 1) * 0x9E3779B97F4A7C15F39CC06:032x}")
            for index in range(TRACE_COUNT)
        )
        cluster.append_lines("first", lines)
        if not is_control:
            os.link(*(f"{cluster.get_log_directory(name)}/app.log" for name in ("first", "second")))
        cluster.set_coordinators(["first"])
        cluster.start_agents()
        cluster.wait_until_indexed()
        cluster.pause_agent("paused")
        arguments = ["traces", "{retrying} times 2", "--certain", "--stall-timeout", "30s", "--timeout", "3s"]
        summary = cluster.run_query(*arguments)[1][-1]
        return (
            summary["count"]["certain"] == 0,
            "no certain match, since no request has two retries",
            f"certain={summary['count']['certain']} {describe_summary(summary)}",
        )


run_reproduction(reproduce)
