"""1560. `by (region_extracted)` on a pair in a text line gives the node's label `region` instead of the logged value.

The control's node has no label `region`, and groups by `region`.
"""

import time

from connector_cluster import Cluster, format_time, map_samples, run_check


def check_behaviour(is_control):
    label = "region" if is_control else "region_extracted"
    with Cluster(["a"], node_settings={"a": "" if is_control else 'labels = { region = "eu-west" }'}) as cluster:
        now = time.time()
        for index, region in enumerate(["apac", "apac", "latam"]):
            cluster.append_log("a", f"{format_time(now - 50 + index)} INFO parcel shipped region={region}\n")
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki_instant(
            f'sum by ({label}) (count_over_time({{node="a"}} | logfmt [5m]))', now
        )
        if status != 200:
            return False, f"HTTP {status}: {body}"
        return map_samples(body, label) == {
            "apac": 2,
            "latam": 1,
        }, f"the groups are {map_samples(body, label)}, expected apac 2 and latam 1"


run_check(check_behaviour)
