"""2792. After a pause of over a minute, a `panic:` takes the payload's time of the record before it.

A consumer stalls for two minutes, and then works through its backlog. Each record has the logger's `time` and the
message's `timestamp`. The control names that field `offset_label`.
"""

import json

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    start, payload_name = get_start_time(3000), "offset_label" if is_control else "timestamp"

    def format_time(seconds):
        return format_milliseconds(add_seconds(start, seconds))

    def format_record(seconds, message, fields):
        return json.dumps({"level": "info", "time": format_time(seconds), "msg": message} | fields)

    lines = [format_record(second, "heartbeat", {}) for second in range(200)]
    for number in range(200):
        lines.append(format_record(320 + number, "processed", {payload_name: format_time(200 + number)}))
        if number == 100:
            lines.append("panic: runtime error: index out of range")
    with Cluster({"shop/consumer.log": lines}) as cluster:
        result = cluster.run_query("search", "panic", "--since", format_time(400), "--until", format_time(440))
    return (
        result.count == 1 or not result.is_complete,
        f"the 40 s around the panic have {result}, expected 1",
    )


if __name__ == "__main__":
    run_script(check_behavior)
