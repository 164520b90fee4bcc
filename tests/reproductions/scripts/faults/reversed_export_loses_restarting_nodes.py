"""1456. After a restart of all agents, a `search --reverse --limit all` gives up the nodes that start 3 s after the
coordinator.

The control runs the same export without --reverse.
"""

# seconds: 45
# varies: race

import threading
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

LINE_COUNT = 300_000


def reproduce(is_control):
    with Cluster(["coordinator", "worker"]) as cluster:
        start = get_micros() - 1200 * 10**6
        cluster.append_lines(
            "worker", (format_line(start + index * 1000, f"item {index}") for index in range(LINE_COUNT))
        )
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        export = cluster.start_query(
            "search", "item", *["--reverse"] * (not is_control), "--limit", "all", "--stall-timeout", "10s"
        )
        records = read_records(export, 10)
        cluster.stop_agent("coordinator")
        cluster.stop_agent("worker")
        reader = threading.Thread(target=lambda: records.extend(read_records(export)))
        reader.start()
        time.sleep(3)
        cluster.start_agents(["coordinator"])
        time.sleep(3)
        cluster.start_agents(["worker"])
        reader.join()
        return (
            len(records) - 1 == LINE_COUNT,
            f"all {LINE_COUNT} lines, since the other nodes have 10 s to start",
            f"{len(records) - 1} lines, exit code {export.returncode}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
