"""1561. After `| logfmt`, `took=2 s` has the label `2`, but `unwrap` gives 2000 and `by` gives `2 s`.

The control has no unit after the number.
"""

import time

from connector_cluster import Cluster, format_time, list_entries, map_samples, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        for index, seconds in enumerate([2, 3]):
            cluster.append_log(
                "a",
                f"{format_time(now - 50 + index)} INFO export finished took={seconds}{'' if is_control else ' s'}\n",
            )
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki_instant('sum(sum_over_time({node="a"} | logfmt | unwrap took [5m]))', now)
        if status != 200:
            return False, f"HTTP {status}: {body}"
        labels = [
            labels["took"]
            for _, _, labels in list_entries(cluster.query_loki('{node="a"} | logfmt', now - 100, now)[1])
        ]
        return map_samples(body, "") == {"": 5}, f"the sum of the labels {labels} is {map_samples(body, '').get('')}"


run_check(check_behaviour)
