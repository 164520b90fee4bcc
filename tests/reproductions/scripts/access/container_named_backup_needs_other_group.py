"""2029. All pods' logs are named `0.log`. The live log of a container named `backup` in a pod of `default` needs the
group `payments` once it has a hard link, as `keep-pod-logs` makes one, since its change time then differs from its
modification time.

In the control, the container is named `app`.
"""

import os
import time

from access_cluster import (
    Cluster,
    format_events,
    format_source,
    run_check,
)


def check(is_control):
    with Cluster({"n1": format_source("pods/pay_*/*/*.log", "payments") + format_source("pods/*/*/*.log")}) as cluster:
        cluster.add_user("developer", "default")
        cluster.append_log("n1", "pods/pay_cards_1/app/0.log", format_events(time.time() - 100, 2, "card"))
        path = cluster.append_log(
            "n1",
            f"pods/web_shop_1/{'app' if is_control else 'backup'}/0.log",
            format_events(time.time() - 90, 2, "page"),
        )
        time.sleep(0.1)
        os.link(path, f"{cluster.root}/link")
        cluster.start_agents()
        lines, summary = cluster.run_query("developer", "search", "page")
        return len(lines) == 2, f"a user of `default` gets {len(lines)} of 2 lines, with the status {summary['status']}"


run_check(check)
