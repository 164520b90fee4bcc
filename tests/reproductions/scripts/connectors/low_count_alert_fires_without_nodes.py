"""2154. The guide's `nodes = "role:payment"` selects no node of that role, and a `<` alert then fires on 0 nodes.

The control's node also has the label `role`.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, run_check


def check_behaviour(is_control):
    settings = {"payment-1": 'roles = ["payment"]\n' + 'labels = { role = "payment" }' * is_control}
    with Cluster(["payment-1"], defaults="[role.payment]", node_settings=settings) as cluster:
        cluster.append_log("payment-1", format_event(time.time() - 60, "charged"))
        cluster.start_agents()
        rule = format_rule("no-charges", "search = 'charged'\nnodes = 'role:payment'", "count < 1")
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("no-charges")
        return not state["firing"], f"count {state['count']} of 1, firing {state['firing']}: {state['problem']}"


run_check(check_behaviour)
