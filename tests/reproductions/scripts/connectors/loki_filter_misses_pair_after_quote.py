"""1562. A `logfmt` filter misses every pair after a lone double quote, although the entry has that label.

The control's line has no quote.
"""

import time

from connector_cluster import Cluster, format_time, list_entries, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        unit = "in" if is_control else '"'
        cluster.append_log("a", f"{format_time(now - 50)} ERROR no rate for 48{unit} pallet status=422\n")
        cluster.start_agents()
        cluster.start_server()
        label = list_entries(cluster.query_loki('{node="a"} | logfmt', now - 100, now)[1])[0][2].get("status")
        status, body = cluster.query_loki('{node="a"} | logfmt | status="422"', now - 100, now)
        if status != 200:
            return False, f"HTTP {status}: {body}"
        return len(
            list_entries(body)
        ) == 1, f"the entry has status={label}, and the filter finds {len(list_entries(body))} of 1 lines"


run_check(check_behaviour)
