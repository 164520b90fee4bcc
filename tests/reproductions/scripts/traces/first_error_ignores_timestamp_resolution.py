"""1623. An error with a timestamp in whole seconds loses to every precise error of that second, without a mark or a
gap.

On one node, database logs a deadlock at .100, in whole seconds, and api fails at .300. With --control, database logs
milliseconds.
"""

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    format_event,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 20


def check_behaviour(is_control):
    with Cluster(["host-1"]) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            now, trace_id = start + number * 10 * SECOND, format_trace_id(number)
            cluster.append_lines(
                "host-1",
                [
                    format_event(
                        now + 100 * MILLISECOND,
                        "database",
                        "deadlock detected",
                        "error",
                        3 if is_control else 0,
                        trace_id=trace_id,
                    )
                ],
                "database.log",
            )
            cluster.append_lines(
                "host-1",
                [format_event(now + 300 * MILLISECOND, "api", "order failed", "error", trace_id=trace_id)],
                "api.log",
            )
        cluster.start_agents()
        records, summary = cluster.run_query("traces", '{"order failed"}', "--by", "first_error.service", "-n", "1")
    groups = {row["group"]["first_error.service"]: row["count"] for row in records if row["type"] == "row"}
    timeline = [
        event["service"] + "!" * event.get("first_error", False) + "?" * event.get("possible_first_error", False)
        for event in records[0]["events"]
    ]
    return groups == {"database": REQUEST_COUNT} or is_flagged(summary), (
        f"{REQUEST_COUNT} failures began in database; --by first_error.service gives {groups} "
        f"({summary['status']}), and a timeline is {timeline}"
    )


run_main(check_behaviour)
