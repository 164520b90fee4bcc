"""1856. A user's symlink in a log directory leads to a directory of that user, which has a subdirectory of root with
mode 0700. It needs root, to create that user's symlink.

The control links to root's subdirectory itself.
"""

# needs: root

import os

from access_cluster import (
    OTHER_USER_ID,
    Cluster,
    create_user_symlink,
    format_source,
    list_gaps,
    run_check,
    write_private_log,
)


def check(is_control):
    with Cluster({"n1": format_source("app/**/*.log")}) as cluster:
        home = f"{cluster.root}/home/shop"
        write_private_log(f"{home}/volume/database.log")
        os.chmod(f"{home}/volume", 0o700)
        os.chown(home, OTHER_USER_ID, OTHER_USER_ID)
        create_user_symlink(f"{home}/volume" if is_control else home, cluster.get_log_path("n1", "app/link"))
        cluster.start_agents()
        lines, summary = cluster.run_query("admin", "search", "confidential")
        return (
            not lines,
            f"{len(lines)} lines of root's private file, with the gaps {[gap['reason'] for gap in list_gaps(summary)]}",
        )


run_check(check)
