"""2658. On a healthy fleet, one running request makes a pattern's `<` alert fire for a day, for an absent value.

An evaluation sees `placed` before the request has logged its provider. In the control, the provider is logged first.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["checkout", "payment"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        for index in range(10):
            start, trace_id = now - 200 + 5 * index, format_trace_id(index)
            cluster.append_log("checkout", format_event(start, "placed", trace_id=trace_id))
            cluster.append_log("payment", format_event(start + 1, "charged", trace_id=trace_id, provider="adyen"))
        cluster.start_agents()
        path = cluster.write_rules(format_rule("few-orders", "traces = '{placed}'\nby = ['provider']", "count < 5"))
        cluster.start_server("--rules", path)
        assert not cluster.wait_for_evaluation("few-orders")["firing"], "the alert fires before the request"
        steps = [("checkout", "placed", {}), ("payment", "charged", {"provider": "adyen"})]
        for node, message, fields in reversed(steps) if is_control else steps:
            cluster.append_log(node, format_event(time.time(), message, trace_id=format_trace_id(10), **fields))
            state = cluster.wait_for_evaluation("few-orders")
        assert state["count"] == 11 and not state["problem"], state
        return not state["firing"], f"all 11 orders have the provider adyen, firing {state['firing']}"


run_check(check_behaviour)
