"""1544. `| json | msg="…"` misses a JSON line that a stack trace follows, although its entry has that label.

The control has no stack trace.
"""

import time

from connector_cluster import Cluster, format_event, list_entries, map_samples, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        stack_trace = (
            "" if is_control else "java.lang.IllegalStateException: pool closed\n\tat shop.Pool.get(Pool.java:41)\n"
        )
        for index in range(10):
            cluster.append_log(
                "a", format_event(now - 50 + index, "charge failed", "error") + (stack_trace if index < 8 else "")
            )
        cluster.start_agents()
        cluster.start_server()
        pipeline = '{node="a"} | json'
        labels = [
            labels.get("message") for _, _, labels in list_entries(cluster.query_loki(pipeline, now - 100, now)[1])
        ]
        expected_count = labels.count("charge failed")
        status, body = cluster.query_loki(pipeline + ' | message="charge failed"', now - 100, now)
        if status != 200:
            return False, f"HTTP {status}: {body}"
        line_count = len(list_entries(body))
        status, body = cluster.query_loki_instant(f"sum by (message) (count_over_time({pipeline} [5m]))", now)
        group_count = map_samples(body, "message").get("charge failed") if status == 200 else None
        return (
            line_count == group_count == 10,
            (
                f"10 lines, of which {expected_count} have the label; the filter finds {line_count}, and the group "
                f"has {group_count}"
            ),
        )


run_check(check_behaviour)
