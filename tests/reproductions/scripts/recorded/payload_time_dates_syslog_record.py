"""1310b. A record in a syslog line has a payload's `time`, 45 s after the header's, and is dated by it.

A stated assumption gives a time within a minute of the header's to the logger. The control logs it as `due`.
"""

import json

from recorded_cluster import (
    MINUTE,
    SECOND,
    Cluster,
    format_time,
    format_window,
    get_past_second,
    is_acceptable,
    run_main,
)


def check_behaviour(is_control):
    write_time = get_past_second(10 * MINUTE)
    record = {
        "level": "info",
        "due" if is_control else "time": format_time(write_time + 45 * SECOND),
        "msg": "reminder scheduled",
    }
    with Cluster(["booking-1"]) as cluster:
        cluster.append_lines("booking-1", [f"{format_time(write_time)} booking-1 booking[812]: {json.dumps(record)}"])
        cluster.start_agents()
        result = cluster.run_query("search", "reminder", *format_window(write_time - SECOND, write_time + SECOND))
    return is_acceptable(
        result, result.count["total"] == 1, is_control
    ), f"one record was written in the window; the search gives {result.describe_count()}"


run_main(check_behaviour)
