"""1865. While a user's follower runs, an unlimited user calls `insitu queries` 20 times.

The control runs an export whose reader has paused.
"""

# varies: race

import os
import time

from access_cluster import Cluster, format_event, format_source, run_check


def check(is_control):
    with Cluster({"n1": format_source("*.log")}) as cluster:
        cluster.add_user("limited", "default")
        cluster.append_log(
            "n1",
            "app.log",
            "".join(format_event(time.time() - 3000, "public", padding=os.urandom(200).hex()) for _ in range(200_000)),
        )
        cluster.start_agents()
        client = cluster.start_command(
            "limited", "search", *(["public", "-n", "all"] if is_control else ["absent", "--follow"]), "-o", "raw"
        )
        time.sleep(2)
        listed_count = 0
        for _ in range(20):
            listed_count += bool(cluster.run_query("admin", "queries")[0])
            time.sleep(0.13)
        assert client.poll() is None
        return listed_count >= 18, f"{listed_count} of 20 listings have the running query"


run_check(check)
