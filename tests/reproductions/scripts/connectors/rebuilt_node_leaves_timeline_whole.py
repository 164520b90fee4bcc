"""1548. A timeline that has lost its lines with a rebuilt node's disk is `whole`, and Loki's API has no warning.

The control restarts the node with its disk.
"""

import os
import shutil
import time

from connector_cluster import Cluster, format_event, format_trace_id, is_flagged, list_entries, run_check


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
        start = time.time()
        write_requests(cluster)
        cluster.start_server()
        rebuild_node(cluster, is_control)
        time.sleep(3)
        (trace,), summary = cluster.run_query("trace", format_trace_id(1))
        status, body = cluster.query_loki('{node="payment"} |= "completed"', start, time.time())
        is_loki_correct = is_flagged(status, body) or len(list_entries(body)) == 10
        is_correct = (len(trace["events"]) == 2 or not trace["whole"]) and is_loki_correct
        return (
            is_correct,
            (
                f"{len(trace['events'])} of 2 events, whole {trace['whole']}, status {summary['status']}; Loki has "
                f"all lines or a warning: {is_loki_correct}"
            ),
        )


run_check(check_behaviour)
