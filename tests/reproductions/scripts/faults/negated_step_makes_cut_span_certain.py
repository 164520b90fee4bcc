"""Bug 2605: beside a negated step, a span whose start was deleted is a `certain` match of `span_duration<D`.

Each of 20 payments takes 5 s, and has its first line in the oldest rotation, which retention deletes. The two remaining
lines are 100 ms apart. `span_duration<1s` alone is then only `possible`. With `and not {service:fraud blocked}`, only
the deleted logs that this step may match are considered, and all 20 false matches are `certain`.

The control leaves out the negated step.
"""

import os

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction, wait_until

SECOND, TRACE_COUNT = 10**6, 20


def has_deleted_gap(cluster):
    nodes = cluster.run_query("search", "charging")[1][-1]["coverage"]["nodes"]
    return any(gap["reason"] == "deleted" for node in nodes for gap in node["gaps"])


def reproduce(is_control):
    pattern = "{service:payment} span_duration<1s" + ("" if is_control else " and not {service:fraud blocked}")
    with Cluster(["payment", "fraud"]) as cluster:
        start = get_micros() - 600 * SECOND
        cluster.append_lines("fraud", [format_line(start, "started", service="fraud")])
        for file_name, offset, message in (
            ("app.log.1", 0, "charging"),
            ("app.log", 4_900_000, "authorized"),
            ("app.log", 5_000_000, "charged"),
        ):
            for index in range(TRACE_COUNT):
                ids = {"trace_id": f"ab{index:030x}", "span_id": f"c{index:015x}"}
                line = format_line(start + offset + index * 1000, message, service="payment", **ids)
                cluster.append_lines("payment", [line], file_name)
        rotation_path = f"{cluster.get_log_directory('payment')}/app.log.1"
        os.utime(rotation_path, ns=((start + SECOND) * 1000,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if (count := cluster.run_query("traces", pattern)[1][-1]["count"]["total"]) != 0:
            raise RuntimeError(f"{count} traces match before the deletion")
        os.remove(rotation_path)
        wait_until(lambda: has_deleted_gap(cluster), "the agent reports the deletion")
        summary = cluster.run_query("traces", pattern)[1][-1]
    certain_count = summary["count"]["certain"]
    return certain_count == 0, "certain=0", f"certain={certain_count} {describe_summary(summary)}"


run_reproduction(reproduce)
