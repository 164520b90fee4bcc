"""1579. `| json | timeout > 1s` also tests the key `timeout_ms`, which is another label in Loki.

In the control that key has another name.
"""

import time

from connector_cluster import Cluster, format_event, list_entries, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        cluster.append_log(
            "a",
            format_event(now - 50, "dialled", timeout="200ms", **{"budget_ms" if is_control else "timeout_ms": 30000}),
        )
        cluster.start_agents()
        cluster.start_server()
        status, body = cluster.query_loki('{node="a"} | json | timeout > 1s', now - 100, now)
        if status != 200:
            return False, f"HTTP {status}: {body}"
        labels = [labels["timeout"] for _, _, labels in list_entries(body)]
        return not labels, f"`timeout > 1s` returns the lines with {labels}"


run_check(check_behaviour)
