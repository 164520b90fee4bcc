"""1868. `old/app.log.2` is a symlink of the agent's user to a file on other storage.

The control has the symlink beside the live file.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    with Cluster({"n1": format_source("*.log")}) as cluster:
        now = time.time()
        cluster.append_log("n1", "app.log", format_events(now - 300, 10, "public"))
        cluster.append_log("n1", "old/app.log.1", format_events(now - 600, 10, "public"))
        cluster.append_log("n1", "old/app.log.3", format_events(now - 1200, 10, "public"))
        os.makedirs(f"{cluster.root}/cold")
        with open(f"{cluster.root}/cold/app.log.2", "w") as file:
            file.write(format_events(now - 900, 10, "public"))
        os.symlink(
            f"{cluster.root}/cold/app.log.2", cluster.get_log_path("n1", "app.log.2" if is_control else "old/app.log.2")
        )
        cluster.start_agents()
        lines, summary = cluster.run_query("admin", "search", "public")
        return len(lines) == 40 or summary[
            "status"
        ] == "partial", f"{len(lines)} of 40 lines, {summary['status']}, with the notices {summary['notices']}"


run_check(check)
