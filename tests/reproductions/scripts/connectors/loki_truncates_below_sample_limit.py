"""1564. A metric query with 200,000 samples, a tenth of the documented limit, loses most of them.

The control has 50 series instead of 200.
"""

import time

from connector_cluster import Cluster, format_event, run_check


def check_behaviour(is_control):
    series_count, step_count = (50 if is_control else 200), 1000
    with Cluster(["a"]) as cluster:
        start = int(time.time()) - 1100
        events = (
            format_event(start + step + 0.5, "served", route=f"/r{route}")
            for step in range(step_count)
            for route in range(series_count)
        )
        cluster.append_log("a", "".join(events))
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki(
            'sum by (route) (count_over_time({node="a"}[1s]))', start + 1, start + step_count, step=1
        )
        sample_count = sum(len(series["values"]) for series in body["data"]["result"]) if status == 200 else 0
        return (
            sample_count == series_count * step_count,
            f"{sample_count} of {series_count * step_count} samples, HTTP {status}, warnings {body.get('warnings')}",
        )


run_check(check_behaviour)
