"""1574. `unwrap` of an empty value fails the query with a pipeline error. Loki skips such a line.

In the control the line lacks the key.
"""

import time

from connector_cluster import Cluster, format_event, map_samples, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        cached_fields = {} if is_control else {"upstream_response_time": ""}
        cluster.append_log(
            "a",
            format_event(now - 50, "proxied", upstream_response_time="0.25")
            + format_event(now - 40, "cached", **cached_fields),
        )
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki_instant(
            'sum(sum_over_time({node="a"} | json | unwrap upstream_response_time [5m]))', now
        )
        return status == 200 and map_samples(body, "") == {
            "": 0.25
        }, f"HTTP {status}: {body.get('error') or map_samples(body, '')}"


run_check(check_behaviour)
