"""1950. Behind a syslog header, the `key=value` pairs in a JSON record's message are no fields.

The control has the same records without that header.
"""

import json

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

RECORD_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(RECORD_COUNT):
        time = add_seconds(start, number + 0.25)
        record = {
            "@timestamp": format_milliseconds(time),
            "level": "ERROR",
            "message": f"checkout failed provider=acme order=o-{number}",
        }
        header = "" if is_control else f"{time:%Y-%m-%dT%H:%M:%S.%f}+00:00 shop checkout[4712]: "
        lines.append(header + json.dumps(record, separators=(",", ":")))
    with Cluster({"shop/syslog": lines}) as cluster:
        result = cluster.run_query("search", "provider:acme")
    return (
        result.count == RECORD_COUNT or not result.is_complete,
        f"`provider:acme` finds {result}, expected {RECORD_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
