"""1855. Root has linked `apps/shop` to `srv/shop/current/log`. `current` is a symlink of the deploying user, who points
it at a directory of root. It needs root, to create that user's symlink.

The control makes that user's symlink the last component of the target.
"""

# needs: root

import os

from access_cluster import Cluster, create_user_symlink, format_source, list_gaps, run_check, write_private_log


def check(is_control):
    with Cluster({"n1": format_source("apps/*/*.log")}) as cluster:
        root = cluster.root
        write_private_log(f"{root}/var/log/auth.log")
        os.chmod(f"{root}/var/log", 0o700)
        if is_control:
            create_user_symlink(f"{root}/var/log", f"{root}/srv/shop/current/log")
        else:
            create_user_symlink(f"{root}/var", f"{root}/srv/shop/current")
        os.makedirs(cluster.get_log_path("n1", "apps"))
        os.symlink(f"{root}/srv/shop/current/log", cluster.get_log_path("n1", "apps/shop"))
        cluster.start_agents()
        lines, summary = cluster.run_query("admin", "search", "confidential")
        return (
            not lines,
            f"{len(lines)} lines of root's private file, with the gaps {[gap['reason'] for gap in list_gaps(summary)]}",
        )


run_check(check)
