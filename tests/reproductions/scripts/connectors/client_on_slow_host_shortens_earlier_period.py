"""2774. With the client on a coordinator that is 2 minutes behind, `--offset` compares 7 minutes with 5, unmarked.

Another node logs one line in each second of both periods. In the control, all clocks are right.
"""

# needs: faketime

import os
import time
from unittest.mock import patch

from clock_support import build_clock_environment, start_agents_with_offset
from connector_cluster import Cluster, format_event, run_check, wait_until


def check_behaviour(is_control):
    offset_seconds = 0 if is_control else -120
    with Cluster(["web", "other", "slow"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        start_agents_with_offset(cluster, "slow", offset_seconds)
        query = ["stats", "request", "--since", "5m", "--offset", "1h", "--coordinator", "slow"]
        assert wait_until(lambda: cluster.run_command(*query).returncode == 0, 30), "no result is complete"
        now = time.time()
        cluster.append_log("web", "".join(format_event(now - age, "request") for age in range(4500, 0, -1)))
        with patch.dict(os.environ, build_clock_environment(offset_seconds)):
            (row,), summary = cluster.run_query(*query)
        previous = row["previous"]
        is_marked = summary["status"] != "complete" or previous["partial"] or row["partial"]
        return is_marked or abs(previous["count"] - row["count"]) <= 10, (
            f"{summary['status']}: {row['count']} lines beside {previous} an hour earlier, notices {summary['notices']}"
        )


run_check(check_behaviour)
