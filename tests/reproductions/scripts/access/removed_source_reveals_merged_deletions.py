"""1967. Past 1,024 deletions, users of `default` get the times of a removed source's deleted logs.

The logs of the group `payments` are deleted, and then their source is removed. The control deletes only 10.
"""

import os
import time

from access_cluster import Cluster, format_event, format_events, format_source, list_gaps, run_check


def check(is_control):
    with Cluster({"n1": format_source("*.log") + format_source("pay/*.log", "payments")}) as cluster:

        def list_deletions(user):
            return list_gaps(cluster.run_query(user, "search", "*", "--since", "1d")[1])

        cluster.add_user("developer", "default")
        now = time.time()
        cluster.append_log("n1", "app.log", format_events(now - 10_000, 10, "public"))
        paths = [
            cluster.append_log("n1", f"pay/job{index}x.log", format_event(now - 5000 + index, f"job {index}"))
            for index in range(10 if is_control else 1200)
        ]
        cluster.start_agents()
        for path in paths:
            os.remove(path)
        assert list_deletions("admin") and not list_deletions("developer")
        cluster.write_inventory({"n1": format_source("*.log")})
        cluster.reload_agent("n1")
        gaps = list_deletions("developer")
        return not gaps, f"`default` gets the gaps {gaps}"


run_check(check)
