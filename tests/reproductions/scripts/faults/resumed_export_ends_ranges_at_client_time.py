"""1907. A resumed export ends each node's range at the client's time, so a slow clock gives lines outside the coverage.

With --control, the client's clock is right.
"""

# needs: faketime
# varies: race

import time

from client_clock import start_query_with_offset
from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

LINE_COUNT = 200_000


def reproduce(is_control):
    with Cluster(["a", "b"]) as cluster:
        start = get_micros() - 600 * 10**6
        cluster.append_lines("b", [format_line(start + index * 2900, f"served {index}") for index in range(LINE_COUNT)])
        cluster.set_coordinators(["a"])
        cluster.start_agents()
        export = start_query_with_offset(
            cluster, 0 if is_control else -120, "search", "served", "--limit", "all", "--stall-timeout", "20s"
        )
        records = read_records(export, 10)
        cluster.stop_agent("a")
        cluster.start_agents(["a"])
        time.sleep(1)
        *lines, summary = records + read_records(export)
        range_end = next(node for node in summary["coverage"]["nodes"] if node["node"] == "b")["ranges"][-1]["to"]
        outside_count = sum(line["time"] >= range_end for line in lines)
        return (
            outside_count == 0,
            "no line after the node's range",
            f"{outside_count} lines after {range_end}, {describe_summary(summary)}",
        )


run_reproduction(reproduce)
