"""2028. A directory is reached by another user's symlink and by one of root. The file in it is not read, although the
link of root may lead anywhere. With --real-path, a second source names the real path, as the manual advises: the
file is read, but the gap stays.

The control has no link of another user. It needs root.
"""

# needs: root

import os
import sys
import time

from access_cluster import (
    OTHER_USER_ID,
    Cluster,
    create_user_symlink,
    format_events,
    format_source,
    run_check,
)


def check(is_control):
    uses_real_path = "--real-path" in sys.argv
    sources = format_source("apps/*/*.log") + (format_source("volume/app.log") if uses_real_path else "")
    with Cluster({"n1": sources}) as cluster:
        path = cluster.append_log("n1", "volume/app.log", format_events(time.time() - 100, 2, "page"))
        directory = os.path.dirname(path)
        os.chown(directory, OTHER_USER_ID, OTHER_USER_ID)
        os.chown(path, 33, 33)
        os.chmod(path, 0o640)
        os.makedirs(cluster.get_log_path("n1", "apps"))
        if not uses_real_path:
            os.symlink(directory, cluster.get_log_path("n1", "apps/shop"))
        if not is_control:
            create_user_symlink(directory, cluster.get_log_path("n1", "apps/current"))
        cluster.start_agents()
        lines, summary = cluster.run_query("admin", "search", "page")
        return len(lines) == 2 and summary[
            "status"
        ] == "complete", f"{len(lines)} of 2 lines, with the status {summary['status']}"


run_check(check)
