"""2794. A tracer's default name replaces a logger's `service` such as `com.acme.Orders`, without a flag.

With --datadog, the default is `dd.service=flask`. The control has no tracer's field.
"""

import json
import sys

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

EVENT_COUNT = 5


def check_behavior(is_control):
    start = get_start_time()
    tracer = {"dd.service": "flask"} if "--datadog" in sys.argv else {"otelServiceName": "unknown_service"}
    fields = {"level": "error", "service": "com.acme.Orders", "msg": "order failed"} | ({} if is_control else tracer)
    lines = [
        json.dumps({"time": format_milliseconds(add_seconds(start, second))} | fields) for second in range(EVENT_COUNT)
    ]
    with Cluster({"shop/app.log": lines}) as cluster:
        result = cluster.run_query("search", "service:com.acme.Orders")
    return (
        result.count == EVENT_COUNT or not result.is_complete,
        f"`service:com.acme.Orders` finds {result}, expected {EVENT_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
