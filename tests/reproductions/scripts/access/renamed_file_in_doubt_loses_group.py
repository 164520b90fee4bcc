"""1853. `pay/attic/pay.log.1` needs `payments` and `default`, since both sources read it. It is then renamed to
`archive/pay.log.1` while the agent runs.

The control has it in `pay/old`, where it needs `payments` without doubt.
"""

import os
import time

from access_cluster import Cluster, format_events, format_source, run_check


def check(is_control):
    with Cluster({"n1": format_source("pay/pay.log", "payments") + format_source("**/*.log")}) as cluster:
        cluster.add_user("limited", "default")
        now = time.time()
        cluster.append_log("n1", "app.log", format_events(now - 100, 5, "public"))
        rotation = cluster.append_log(
            "n1", f"pay/{'old' if is_control else 'attic'}/pay.log.1", format_events(now - 900, 10, "confidential")
        )
        cluster.append_log("n1", "pay/pay.log", format_events(now - 100, 5, "confidential"))
        cluster.start_agents()
        assert not cluster.run_query("limited", "search", "confidential")[0]
        os.renames(rotation, cluster.get_log_path("n1", "archive/pay.log.1"))
        assert len(cluster.run_query("admin", "search", "confidential")[0]) == 15
        lines, summary = cluster.run_query("limited", "search", "confidential")
        return (
            not lines,
            (
                f"after the rename, a user of `default` gets {len(lines)} lines of `payments`, with the status "
                f"{summary['status']}"
            ),
        )


run_check(check)
