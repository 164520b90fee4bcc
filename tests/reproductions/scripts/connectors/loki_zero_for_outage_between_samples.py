"""1569. `or vector(0)` gives a 200 with zeros during an outage, if the empty range aggregation has an event between its
samples.

The control lacks that event.
"""

import time

from connector_cluster import Cluster, format_event, run_check


def check_behaviour(is_control):
    with Cluster(["a", "b"]) as cluster:
        start = int(time.time()) - 700
        cluster.append_log("a", format_event(start + 100, "served" if is_control else "failed"))
        cluster.append_log("b", "".join(format_event(start - 30 + 10 * index, "failed") for index in range(60)))
        cluster.start_agents()
        cluster.start_server()
        cluster.kill_agent("b")
        status, body = cluster.query_loki(
            'sum(count_over_time({node=~".+"} |= "failed" [1m])) or vector(0)', start, start + 600, step=300
        )
        values = [value for series in body.get("data", {}).get("result", []) for _, value in series["values"]]
        return status == 503, f"HTTP {status} with the samples {values}, expected 503"


run_check(check_behaviour, allowed_control_marks={"http_503"})
