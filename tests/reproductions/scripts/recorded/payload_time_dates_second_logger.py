"""1310. Records of a second logger that starts after the first 8 KiB are dated by their payload's `time`, 30 minutes
after their `ts`.

Their neighbours are 1 s apart, and only `ts` fits between them. In the control, the first logger writes those records:
`time` fits between the neighbours, and `ts` is a payload from 30 minutes earlier.
"""

import json

from recorded_cluster import (
    HOUR,
    MINUTE,
    SECOND,
    Cluster,
    format_time,
    format_window,
    get_past_second,
    is_acceptable,
    run_main,
    set_modification_time,
)

LINE_COUNT, SECOND_LOGGER_START, INTERVAL = 1200, 600, 10


def check_behaviour(is_control):
    start, lines = get_past_second(2 * HOUR), []
    for number in range(LINE_COUNT):
        event_time = start + number * SECOND
        record = {
            "level": "info",
            "time": format_time(event_time),
            "path": f"/appointments/{number}",
            "message": "request completed",
        }
        if number >= SECOND_LOGGER_START and number % INTERVAL == 0:
            ts_offset, time_offset = (-30 * MINUTE, 0) if is_control else (0, 30 * MINUTE)
            record = {
                "level": "info",
                "ts": format_time(event_time + ts_offset),
                "time": format_time(event_time + time_offset),
                "message": "reminder scheduled",
            }
        lines.append(json.dumps(record))
    with Cluster(["booking-1"]) as cluster:
        cluster.append_lines("booking-1", lines)
        set_modification_time(cluster.get_log_path("booking-1"), event_time)
        cluster.start_agents()
        result = cluster.run_query(
            "search", "reminder", *format_window(start + SECOND_LOGGER_START * SECOND, start + LINE_COUNT * SECOND)
        )
    expected_count = (LINE_COUNT - SECOND_LOGGER_START) // INTERVAL
    return is_acceptable(
        result, result.count["total"] == expected_count, is_control
    ), f"{expected_count} records were written in the window; the search gives {result.describe_count()}"


run_main(check_behaviour)
