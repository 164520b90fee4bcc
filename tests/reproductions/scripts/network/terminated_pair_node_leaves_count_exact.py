"""Bug 2604: a terminated node that had the pairs is no caveat of a pattern whose `node:` filters rule it out.

The gateway logs request IDs, the payment host trace IDs, and only a node of an ephemeral pool has logged the pairs.
After its `node leave`, the pattern has 0 of 20 matches, and is `complete` and exact without a caveat or a partial row.
A deleted log with those pairs has both.

The control filters by `service:`, which does not rule out the terminated node.
"""

# needs: root
# seconds: 15

from network_fleet import Fleet, format_line, get_micros, run_reproduction, wait_until

MATCH_COUNT = 20


def reproduce(is_control):
    field = "service" if is_control else "node"
    arguments = ["traces", f"{{{field}:gateway rejected}} and {{{field}:payment declined}}", "--step", "1h"]
    with Fleet(["gateway", "payment"], client_hosts=("web", "client"), registrars=["gateway"]) as fleet:
        fleet.start_agents()
        fleet.start_pool_agent("web", "web-1")
        for index in range(MATCH_COUNT):
            trace, request = {"trace_id": f"ab{index:030x}"}, {"request_id": f"cd{index:030x}"}
            for host, message, ids in (
                ("web", "received", trace | request),
                ("payment", "declined", trace),
                ("gateway", "rejected", request),
            ):
                with open(f"{fleet.get_log_directory(host)}/app.log", "a") as file:
                    file.write(format_line(get_micros(), message, service=host, **ids))
        wait_until(
            lambda: fleet.run_complete_query(*arguments)[-1]["count"]["total"] == MATCH_COUNT, "all requests match"
        )
        fleet.leave_pool("web")
        *rows, summary = fleet.run_complete_query(*arguments)
    statuses = {node["node"]: node["status"] for node in summary["coverage"]["nodes"]}
    caveats = [caveat["kind"] for caveat in summary.get("caveats", [])]
    partial_row_count = sum(row["partial"] for row in rows)
    return (
        "deleted_logs" in caveats and partial_row_count > 0,
        "the caveat deleted_logs, and partial rows",
        (
            f"status={summary['status']} count={summary['count']} caveats={caveats} partial_rows={partial_row_count} "
            f"nodes={statuses} notices={summary['notices']}"
        ),
    )


run_reproduction(reproduce)
