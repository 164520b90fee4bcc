"""1969. A log of `payments` has only a banner when it is last listed. It returns in a directory of `default`, with
events and new file times, and users of `default` read them.

In the control, the log has its events when it is last listed.
"""

import os
import shutil
import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    banner = "2026-05-01T10:00:00Z build of the server\n2026-05-02T10:00:00Z build of the plugin\n"
    events = format_events(time.time() - 100, 5, "card")
    with Cluster({"n1": format_source("pay/*.log", "payments") + format_source("web/*.log")}) as cluster:
        cluster.add_user("developer", "default")
        path = cluster.append_log("n1", "pay/job.log", banner + events * is_control)
        cluster.append_log("n1", "web/app.log", format_events(time.time() - 100, 2, "page"))
        cluster.start_agents()
        cluster.run_query("admin", "search", "card")
        cluster.stop_agent("n1")
        cluster.append_log("n1", "pay/job.log", events * (not is_control))
        os.rename(path, f"{cluster.root}/backup")
        cluster.start_agents()
        cluster.run_query("admin", "search", "card")
        shutil.copyfile(f"{cluster.root}/backup", f"{cluster.root}/restored")
        os.rename(f"{cluster.root}/restored", cluster.get_log_path("n1", "web/job.log"))
        assert len(cluster.run_query("admin", "search", "card")[0]) == 5
        leaked_count = len(cluster.run_query("developer", "search", "card")[0])
        return leaked_count == 0, f"a user of `default` reads {leaked_count} of the 5 lines of `payments`"


run_check(check)
