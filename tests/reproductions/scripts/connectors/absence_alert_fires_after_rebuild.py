"""1547. After a node is rebuilt, an absence alert counts the `possible` matches whose lines were on the lost disk.

Every request has completed. The control restarts the node with its disk.
"""

# seconds: 15

import os
import shutil
import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def rebuild_node(cluster, is_control):
    """Restarts the payment node. Unless `is_control`, its logs and its state are lost."""
    cluster.kill_agent("payment")
    if not is_control:
        shutil.rmtree(f"{cluster.root}/state/payment")
        os.remove(cluster.get_log_path("payment"))
    cluster.append_log("payment", format_event(time.time(), "started", service="payment"))
    cluster.start_agent("payment")


def write_requests(cluster):
    for node in cluster.node_names:
        cluster.append_log(node, format_event(time.time() - 9000, "started", service=node))
    cluster.start_agents()
    time.sleep(2)
    for index in range(10):
        for node, message in [("gateway", "received"), ("payment", "completed")]:
            cluster.append_log(node, format_event(time.time(), message, service=node, trace_id=format_trace_id(index)))
    time.sleep(3)


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        write_requests(cluster)
        rule = format_rule("unfinished", "traces = '{received} and not {completed}'\nsettle = '1s'", "count > 0")
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert not cluster.wait_for_evaluation("unfinished")["firing"], "the alert fires on healthy nodes"
        rebuild_node(cluster, is_control)
        time.sleep(3)
        state = cluster.wait_for_evaluation("unfinished")
        count = cluster.run_query("traces", "{received} and not {completed}", "--settle", "1s")[1]["count"]
        return not state[
            "firing"
        ], f"firing {state['firing']}, problem {state['problem']}; the query's count is {count}"


run_check(check_behaviour)
