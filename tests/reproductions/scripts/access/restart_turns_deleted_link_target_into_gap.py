"""2027. The agent sees the deletion of a symlink's target with its directory, whose parent is then empty. After a
restart, the link is an `unreadable` gap that asks for a mount, so every result is `partial`.

The control does not restart the agent.
"""

import os
import shutil
import time

from access_cluster import (
    Cluster,
    format_events,
    format_source,
    list_gaps,
    run_check,
)


def check(is_control):
    with Cluster({"n1": format_source("containers/*.log")}) as cluster:
        os.makedirs(cluster.get_log_path("n1", "containers"))
        for pod in ["cart", "shop"]:
            target = cluster.append_log("n1", f"pods/web_{pod}_1/app/0.log", format_events(time.time() - 100, 2, pod))
            os.symlink(target, cluster.get_log_path("n1", f"containers/{pod}_web_app-1.log"))
        cluster.start_agents()
        shutil.rmtree(cluster.get_log_path("n1", "pods/web_cart_1/app"))
        assert cluster.run_query("admin", "search", "shop")[1]["status"] == "complete"
        if not is_control:
            cluster.stop_agent("n1")
            cluster.start_agents()
        summary = cluster.run_query("admin", "search", "shop")[1]
        return summary[
            "status"
        ] == "complete", f"status {summary['status']}, gaps {[gap['reason'] for gap in list_gaps(summary)]}"


run_check(check)
