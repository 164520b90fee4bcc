"""1858. A log of `default` has a hole. Then 600 job logs of `payments` are deleted.

The control deletes 100 of them.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, list_gaps, run_check


def check(is_control):
    with Cluster({"n1": format_source("*.log") + format_source("pay/*.log", "payments")}) as cluster:
        cluster.add_user("limited", "default")
        now = time.time()
        for name, age in (("app.log.2", 3000), ("app.log.1", 2900), ("app.log", 2800)):
            cluster.append_log("n1", name, format_events(now - age, 10, "public"))
        paths = [
            cluster.append_log("n1", f"pay/job-{index:x}x.log", format_events(now - 2000 + index, 2, f"job {index}"))
            for index in range(600)
        ]
        cluster.start_agents()
        os.remove(cluster.get_log_path("n1", "app.log.1"))
        _, before = cluster.run_query("limited", "search", "public")
        assert before["status"] == "partial"
        for path in paths[:100] if is_control else paths:
            os.remove(path)
        _, after = cluster.run_query("limited", "search", "public")
        gaps = [(gap["from"][11:19], gap["to"][11:19]) for gap in list_gaps(after)]
        observation = (
            f"20 of 30 lines are {after['status']}, with exact={after['count']['exact']}; the gap "
            f"{[(gap['from'][11:19], gap['to'][11:19]) for gap in list_gaps(before)]} is now {gaps}"
        )
        return after["status"] == "partial" and not after["count"]["exact"], observation


run_check(check)
