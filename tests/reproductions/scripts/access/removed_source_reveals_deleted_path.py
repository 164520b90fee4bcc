"""2091. After a source is removed, users of `default` get the paths and times of its group's deleted logs.

A log of the group `payments` is deleted, and then its source is removed. With --control, the source stays.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, list_gaps, run_check


def check(is_control):
    sources = {"n1": format_source("*.log") + format_source("pay/*.log", "payments")}
    with Cluster(sources) as cluster:

        def list_paths():
            gaps = list_gaps(cluster.run_query("default", "search", "*")[1])
            return [os.path.basename(gap["path"]) for gap in gaps if "/pay/" in (gap.get("path") or "")]

        cluster.add_user("default", "default")
        now = time.time()
        cluster.append_log("n1", "app.log", format_events(now - 1000, 10, "public"))
        cluster.append_log("n1", "pay/fraud-case-17.log", format_events(now - 600, 10, "charged"))
        cluster.start_agents()
        os.remove(cluster.get_log_path("n1", "pay/fraud-case-17.log"))
        assert list_gaps(cluster.run_query("admin", "search", "*")[1])
        assert not list_paths()
        cluster.write_inventory(sources if is_control else {"n1": format_source("*.log")})
        cluster.reload_agent("n1")
        paths = list_paths()
        return not paths, f"`default` gets the paths {paths}"


run_check(check)
