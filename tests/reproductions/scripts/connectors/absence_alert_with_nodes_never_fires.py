"""1565. An absence alert with `nodes` never fires on a healthy fleet, since an excluded node counts as a gap.

The control has no `nodes`.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    labels = {"a": 'labels = { role = "payment" }', "b": 'labels = { role = "web" }'}
    with Cluster(["a", "b"], node_settings=labels) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "booted"))
        cluster.append_log(
            "a",
            "".join(format_event(now - 200 + index, "started", trace_id=format_trace_id(index)) for index in range(10)),
        )
        cluster.start_agents()
        body = "traces = '{started} and not {completed}'" + ("" if is_control else "\nnodes = 'role:payment'")
        cluster.start_server("--rules", cluster.write_rules(format_rule("unfinished", body, "count > 0")))
        state = cluster.wait_for_evaluation("unfinished")
        return (
            bool(state["firing"]),
            (
                f"10 unfinished requests, no gap; count {state['count']}, firing {len(state['firing'])}, problem "
                f"{state['problem']}"
            ),
        )


run_check(check_behaviour)
