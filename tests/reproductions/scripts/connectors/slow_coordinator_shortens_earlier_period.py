"""2653. If the coordinator's clock is 2 minutes behind, `--offset` compares 5 minutes with 3, as `complete`.

Another node logs one line in each second of both periods. In the control, all clocks are right.
"""

# needs: faketime

import time

from clock_support import start_agents_with_offset
from connector_cluster import Cluster, format_event, run_check, wait_until


def check_behaviour(is_control):
    with Cluster(["web", "other", "slow"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        start_agents_with_offset(cluster, "slow", 0 if is_control else -120)
        query = ["stats", "request", "--since", "5m", "--offset", "1h", "--coordinator", "slow"]
        assert wait_until(lambda: cluster.run_command(*query).returncode == 0, 30), "no result is complete"
        now = time.time()
        cluster.append_log("web", "".join(format_event(now - age, "request") for age in range(4000, 0, -1)))
        (row,), summary = cluster.run_query(*query)
        previous = row["previous"]
        is_marked = summary["status"] != "complete" or previous["partial"]
        return is_marked or previous["count"] >= row["count"] - 5, (
            f"{summary['status']}: {row['count']} lines beside {previous} an hour earlier, at an equal rate"
        )


run_check(check_behaviour)
