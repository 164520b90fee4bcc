"""2242. A logger such as zap can buffer for 30 s. In a container, the flush dates its lines, so requests last long.

The control's runtime receives each line at once.
"""

import json

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    request_id, start = create_uuid(), get_start_time()
    end = add_seconds(start, 0.02)
    record = {"time": format_milliseconds(end), "level": "info", "msg": "reserved", "request_id": request_id}
    logs = {
        "shop/checkout.log": [f"{format_milliseconds(start)} INFO checkout started request_id={request_id}"],
        "shop/stock.log": [
            f"{end if is_control else add_seconds(start, 20):%Y-%m-%dT%H:%M:%S.%f}001Z stdout F {json.dumps(record)}"
        ],
    }
    with Cluster(logs) as cluster:
        slow = cluster.run_query("traces", "{started} and duration>3s")
    return slow.certain_count == 0 or not slow.is_complete, f"`duration>3s` finds {slow}, expected 0"


if __name__ == "__main__":
    run_script(check_behavior)
