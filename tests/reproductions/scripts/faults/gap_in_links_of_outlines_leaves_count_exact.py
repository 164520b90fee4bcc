"""Bug 2606: a log that is lost before the outlines are read lowers a count that stays `exact`.

Retention deletes a rotation after the count round, while the query waits for a paused node. With `--link`, the link
round of the outlines finds the file gone first, and reports a gap of the round `fetch`. The equal gap of the outlines
is then dropped, so the count lacks half of the matches and is `exact`.

The control has no `--link`. Its gap has the round `join`, and its count is inexact.
"""

import os
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction

SECOND, TRACE_COUNT = 10**6, 40
PATTERN = "{service:checkout} span_duration>1s"


def reproduce(is_control):
    arguments = [
        "traces",
        PATTERN,
        "--limit",
        "0",
        "--stall-timeout",
        "50s",
        *["--link", "order_id"] * (not is_control),
    ]
    with Cluster(["checkout", "worker"]) as cluster:
        start = get_micros() - 600 * SECOND
        for index in range(TRACE_COUNT):
            micros, order_id = start + index * 5 * SECOND, f"order-{index}"
            fields = {"service": "checkout", "trace_id": f"ab{index:030x}", "span_id": f"c{index:015x}"}
            lines = [
                format_line(micros, "begun", order_id=order_id, **fields),
                format_line(micros + 2 * SECOND, "completed", **fields),
            ]
            cluster.append_lines("checkout", lines, "app.log.1" if index < TRACE_COUNT // 2 else "app.log")
            cluster.append_lines("worker", [format_line(micros + 3 * SECOND, "shipped", order_id=order_id)])
        cluster.start_agents()
        cluster.wait_until_indexed()
        cluster.set_coordinators(["checkout"])
        if (count := cluster.run_query(*arguments)[1][-1]["count"]["total"]) != TRACE_COUNT:
            raise RuntimeError(f"{count} traces match before the deletion")
        cluster.pause_agent("worker")
        process = cluster.start_query(*arguments)
        time.sleep(4)
        os.remove(f"{cluster.get_log_directory('checkout')}/app.log.1")
        time.sleep(3)
        cluster.resume_agent("worker")
        summary = read_records(process)[-1]
    rounds = [
        gap.get("round") for node in summary["coverage"]["nodes"] for gap in node["gaps"] if gap["reason"] == "gone"
    ]
    if not rounds and summary["count"]["total"] != TRACE_COUNT:
        raise RuntimeError(f"the deletion has preceded the snapshot: {describe_summary(summary)}")
    return (
        summary["count"]["total"] == TRACE_COUNT or not summary["count"]["exact"],
        f"count={TRACE_COUNT}, or exact=False",
        f"{describe_summary(summary)} rounds_of_gaps={rounds}",
    )


run_reproduction(reproduce)
