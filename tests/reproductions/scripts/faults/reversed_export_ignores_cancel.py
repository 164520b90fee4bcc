"""1457. `insitu cancel` does not end a `search --reverse --limit all` whose reader pauses: the client starts it again
and it ends `complete`.

The control runs the same export without --reverse.
"""

# seconds: 50
# varies: race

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
            "search",
            "item",
            *["--reverse"] * (not is_control),
            "--limit",
            "all",
            "--timeout",
            "5s",
            "--stall-timeout",
            "10s",
        )
        records = read_records(export, 10)
        time.sleep(1.5)
        cancel = cluster.start_query("cancel", cluster.find_query("search item")["query_id"])
        if cancel.wait(timeout=30) != 0:
            raise RuntimeError(f"cancel exited with {cancel.returncode}: {cancel.stderr.read()}")
        time.sleep(8)
        records += read_records(export)
        return (
            records[-1]["status"] == "truncated",
            "`truncated` and exit code 3, since `cancel` succeeded",
            f"{len(records) - 1} of {LINE_COUNT} lines, exit code {export.returncode}, {describe_summary(records[-1])}",
        )


run_reproduction(reproduce)
