"""1851. A rotation of a grouped log is moved to an archive of `default` as rsync does it: through a temporary file
whose name starts with a dot. The temporary file gets its name 3 s after the rotation is removed.

The control renames it before the rotation is removed.
"""

import os
import shutil
import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    sources = format_source("pay/pay.log", "payments") + format_source("*.log") + format_source("archive/*")
    with Cluster({"n1": sources}) as cluster:
        cluster.add_user("limited", "default")
        now = time.time()
        cluster.append_log("n1", "app.log", format_events(now - 100, 5, "public"))
        rotation = cluster.append_log("n1", "pay/pay.log.1", format_events(now - 900, 10, "confidential"))
        cluster.append_log("n1", "pay/pay.log", format_events(now - 100, 5, "confidential"))
        temporary_path, archive_path = (
            cluster.get_log_path("n1", name) for name in ("archive/.pay.log.1.Xk3f9a", "archive/pay.log.1")
        )
        os.makedirs(os.path.dirname(archive_path))
        cluster.start_agents()
        assert len(cluster.run_query("admin", "search", "confidential")[0]) == 15
        assert not cluster.run_query("limited", "search", "confidential")[0]
        shutil.copy2(rotation, temporary_path)
        if is_control:
            os.rename(temporary_path, archive_path)
        os.remove(rotation)
        time.sleep(3)
        if not is_control:
            os.rename(temporary_path, archive_path)
        assert len(cluster.run_query("admin", "search", "confidential")[0]) == 15
        lines, summary = cluster.run_query("limited", "search", "confidential")
        return (
            not lines,
            f"a user of `default` gets {len(lines)} lines of `payments`, with the status {summary['status']}",
        )


run_check(check)
