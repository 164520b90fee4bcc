"""1555. `| json | status=…` takes a pair in the message for a label, if a nested object has a key of that name.

In the control the nested key has another name.
"""

import time

from connector_cluster import Cluster, format_event, map_samples, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        upstream = {"host": "payment-1", "code" if is_control else "status": 200}
        cluster.append_log(
            "a",
            format_event(now - 50, "recovered after status=500", upstream=upstream)
            + format_event(now - 40, "failed", status=500),
        )
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki_instant('sum(count_over_time({node="a"} | json | status >= 500 [5m]))', now)
        if status != 200:
            return False, f"HTTP {status}: {body}"
        return map_samples(body, "") == {"": 1}, f"the count is {map_samples(body, '').get('')}, expected 1"


run_check(check_behaviour)
