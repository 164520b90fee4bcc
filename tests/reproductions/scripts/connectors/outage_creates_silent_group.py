"""2158. A short outage creates a group that a pattern's `<` alert remembers, so it fires for a day on healthy nodes.

The control restarts a node without events of these traces.
"""

# seconds: 15

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["checkout", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        for index in range(10):
            start, trace_id = now - 200 + 5 * index, format_trace_id(index)
            cluster.append_log("payment", format_event(start, "charging", trace_id=trace_id, provider="adyen"))
            cluster.append_log("checkout", format_event(start + 1, "order placed", trace_id=trace_id))
        cluster.start_agents()
        path = cluster.write_rules(format_rule("few-orders", "traces = '{placed}'\nby = ['provider']", "count < 5"))
        cluster.start_server("--rules", path)
        assert not cluster.wait_for_evaluation("few-orders")["firing"], "the alert fires before the outage"
        node = "other" if is_control else "payment"
        cluster.kill_agent(node)
        cluster.wait_for_evaluation("few-orders")
        cluster.start_agent(node)
        cluster.server.kill()
        cluster.server.wait()
        cluster.start_server("--rules", path)
        state = cluster.wait_for_evaluation("few-orders")
        assert not state["problem"], state
        return not state["firing"], f"after a restart of the server, count {state['count']}, firing {state['firing']}"


run_check(check_behaviour, allowed_control_marks=["alert_problem"])
