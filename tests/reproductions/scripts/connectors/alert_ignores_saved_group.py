"""2152. The alert of a saved query with `group` counts all groups, and fires although `insitu run` is below the limit.

The control selects the same traces in the pattern.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["payment"]) as cluster:
        now = time.time()
        for index in range(10):
            fields = {"trace_id": format_trace_id(index), "provider": "adyen" if index < 3 else "stripe"}
            cluster.append_log("payment", format_event(now - 100 + index, "declined", **fields))
        cluster.start_agents()
        body = (
            "traces = '{declined provider:adyen}'"
            if is_control
            else "traces = '{declined}'\ngroup = ['1:provider=adyen']"
        )
        path = cluster.write_rules(format_rule("declined", body, "count > 5"))
        total = cluster.run_query("run", "declined", "--rules", path)[1]["count"]["total"]
        cluster.start_server("--rules", path)
        state = cluster.wait_for_evaluation("declined")
        return state["count"] == total, f"run counts {total}, the alert {state['count']}, firing {state['firing']}"


run_check(check_behaviour)
