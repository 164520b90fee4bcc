"""Bug 2601: `--certain` drops the matches that an unrelated deleted log makes possible, without a caveat.

Retention deletes the oldest rotation of a gateway, whose lines have only request IDs. The pattern's steps rule that log
out, so it is no gap and no `deleted_logs` caveat. But every absence near its time becomes `possible`, and `--certain`
leaves those out: the result is 0 of 20 matches, `complete` and exact, and its rows are not `partial`.

The control deletes nothing.
"""

import os

from fault_cluster import Cluster, format_line, get_micros, run_reproduction, wait_until

SECOND, MATCH_COUNT = 10**6, 20
PATTERN = "{service:checkout failed} and not {service:payment declined}"


def reproduce(is_control):
    with Cluster(["gateway", "checkout", "payment"]) as cluster:
        start = get_micros() - 1800 * SECOND
        for index in range(MATCH_COUNT):
            micros, trace_id = start + index * 60 * SECOND, f"ab{index:030x}"
            line = format_line(micros, "received", service="gateway", request_id=f"cd{index:030x}")
            cluster.append_lines("gateway", [line], "app.log.1" if index < 5 else "app.log")
            for name, message in (("payment", "charged"), ("checkout", "failed")):
                cluster.append_lines(name, [format_line(micros + 1000, message, service=name, trace_id=trace_id)])
        cluster.start_agents()
        cluster.wait_until_indexed()

        def has_deleted_gap():
            nodes = cluster.run_query("search", "received")[1][-1]["coverage"]["nodes"]
            return any(gap["reason"] == "deleted" for node in nodes for gap in node["gaps"])

        if not is_control:
            os.remove(f"{cluster.get_log_directory('gateway')}/app.log.1")
            wait_until(has_deleted_gap, "the gateway reports the deletion")
        exit_code, records = cluster.run_query("traces", PATTERN, "--certain", "--step", "10m")
    *rows, summary = records
    count, caveats = summary["count"], [caveat["kind"] for caveat in summary.get("caveats", [])]
    partial_row_count = sum(row["partial"] for row in rows)
    is_flagged = bool(caveats) and partial_row_count > 0
    return (
        count["total"] == MATCH_COUNT or (is_flagged and not is_control),
        f"{MATCH_COUNT} matches, or a caveat and partial rows",
        (
            f"exit_code={exit_code} status={summary['status']} count={count} caveats={caveats} "
            f"partial_rows={partial_row_count} notices={summary['notices']}"
        ),
    )


run_reproduction(reproduce)
