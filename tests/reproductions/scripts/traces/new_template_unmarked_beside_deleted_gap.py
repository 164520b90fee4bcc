"""1632. `patterns --new-since T` lists an old template as new, and unmarked, although its node has a `deleted` gap
before T.

`provider timeout` occurred 50 minutes before T, in a rotation that the agent had listed and that retention then
deletes. With --control, the rotation stays.
"""

import os

from trace_cluster import MINUTE, SECOND, Cluster, format_event, format_time, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(["payment-1"]) as cluster:
        new_since = get_past_second(5 * MINUTE)

        def list_errors(start):
            return [
                format_event(start + index * SECOND, "payment", "provider timeout", "error") for index in range(100)
            ]

        def list_heartbeats(minutes):
            return [format_event(new_since + minute * MINUTE, "payment", "heartbeat") for minute in minutes]

        cluster.append_lines(
            "payment-1", list_errors(new_since - 50 * MINUTE) + list_heartbeats(range(-45, -14)), "app.log.1"
        )
        cluster.append_lines("payment-1", list_heartbeats(range(-14, 0)) + list_errors(new_since))
        cluster.start_agents()
        if not is_control:
            os.remove(cluster.get_log_path("payment-1", "app.log.1"))
        rows, summary = cluster.run_query("patterns", "--new-since", format_time(new_since))
    unmarked = [row["template"] for row in rows if not row.get("possibly_old")]
    reasons = sorted({gap["reason"] for node in summary["coverage"]["nodes"] for gap in node["gaps"]})
    return (
        not unmarked,
        (
            f"no template is new; listed without possibly_old: {unmarked}, beside the gaps {reasons} "
            f"({summary['status']}, notices: {summary['notices']})"
        ),
    )


run_main(check_behaviour)
