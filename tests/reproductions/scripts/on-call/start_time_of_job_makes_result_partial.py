"""2793. One logger's "job finished" record with the job's start as `timestamp` makes a healthy result `partial`.

The jobs take 90 s. In the control they take 50 s.
"""

import json

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    start, duration, lines = get_start_time(3000), 50 if is_control else 90, []

    def format_time(seconds):
        return format_milliseconds(add_seconds(start, seconds))

    for second in range(0, 2400, 120):
        started = {"level": "info", "time": format_time(second), "msg": "job started"}
        finished = {"time": format_time(second + duration), "msg": "job finished", "timestamp": started["time"]}
        lines += [json.dumps(started), json.dumps(started | finished)]
    with Cluster({"shop/jobs.log": lines}) as cluster:
        result = cluster.run_query("search", "finished", "--since", format_time(1230))
    return result.count == 10 and result.is_complete, f"`finished` finds {result}, expected 10 and complete"


if __name__ == "__main__":
    run_script(check_behavior)
