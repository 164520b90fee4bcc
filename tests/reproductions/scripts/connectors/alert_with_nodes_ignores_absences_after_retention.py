"""2064. An absence alert with `nodes` never starts while any log of its window is deleted, however old it is.

Retention deletes a rotation that ends 5 hours before the ten unfinished requests. The control has no `nodes`.
"""

import os
import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    labels = {"a": 'labels = { role = "payment" }', "b": 'labels = { role = "web" }'}
    with Cluster(["a", "b"], node_settings=labels) as cluster:
        now = time.time()
        cluster.append_log("a", format_event(now - 19000, "booted") + format_event(now - 18500, "idle"), "app.log.1")
        os.utime(cluster.get_log_path("a", "app.log.1"), (now - 18500, now - 18500))
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 18400, "booted"))
        for index in range(10):
            cluster.append_log("a", format_event(now - 200 + index, "started", trace_id=format_trace_id(index)))
        cluster.start_agents()
        os.remove(cluster.get_log_path("a", "app.log.1"))
        time.sleep(3)
        body = "traces = '{started} and not {completed}'\nsince = '6h'" + (
            "" if is_control else "\nnodes = 'role:payment'"
        )
        cluster.start_server("--rules", cluster.write_rules(format_rule("unfinished", body, "count > 0")))
        state = cluster.wait_for_evaluation("unfinished")
        return bool(state["firing"]), (
            f"10 unfinished requests; count {state['count']}, firing {len(state['firing'])}, problem {state['problem']}"
        )


run_check(check_behaviour)
