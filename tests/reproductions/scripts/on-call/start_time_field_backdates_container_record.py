"""2327. In a container, a JSON record without a level is dated by its `start_time` if it also has `status` and
`duration_ms`, although its own `time` agrees with the runtime's. Here `start_time` is a parameter of the request.

In the control, that field is `range_start`.
"""

import json

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

RECORD_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time(age_seconds=60)
    for number in range(RECORD_COUNT):
        time = add_seconds(start, number + 0.011)
        record = {
            "time": format_milliseconds(time),
            "event": "report served",
            "range_start" if is_control else "start_time": format_milliseconds(add_seconds(time, -1800)),
            "status": 502,
            "duration_ms": 35,
        }
        lines.append(f"{time:%Y-%m-%dT%H:%M:%S.%f}000Z stdout F {json.dumps(record)}")
    with Cluster({"web/reports.log": lines}) as cluster:
        result = cluster.run_query("search", "status:502", "--since", "15m")
    return result.count == RECORD_COUNT, f"`status:502 --since 15m` finds {result}, expected {RECORD_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
