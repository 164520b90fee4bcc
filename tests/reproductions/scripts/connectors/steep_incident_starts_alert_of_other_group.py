"""2835. If a failed node's errors grow over tenfold, they start the alert of another group (the rest of 2648).

The control has as many new errors as old ones.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def write_failures(cluster, indexes, seconds):
    for index in indexes:
        caller = {"service": "checkout", "trace_id": format_trace_id(index), "span_id": "1" * 16}
        callee = {**caller, "service": "payment", "span_id": "2" * 16, "parent_span_id": "1" * 16}
        start = seconds + index / 100
        cluster.append_log("payment", format_event(start + 0.002, "charge failed", "error", **callee))
        cluster.append_log("checkout", format_event(start + 0.004, "failed", "error", **caller))


def check_behaviour(is_control):
    with Cluster(["checkout", "payment", "idle-1", "idle-2"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        write_failures(cluster, range(10), now - 200)
        cluster.start_agents()
        body = "traces = '{level:error}'\nby = ['first_error.service']"
        rule = format_rule("failures", body, "count > 5", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert cluster.wait_for_evaluation("failures")["firing"], "the first alert does not fire"
        cluster.kill_agent("payment")
        cluster.wait_for_evaluation("failures")
        write_failures(cluster, range(10, 20 if is_control else 300), now - 100)
        state = cluster.wait_for_evaluation("failures")
        services = sorted(alert["group"]["first_error.service"] for alert in state["firing"])
        return services == ["payment"], f"firing {services}, problem {state['problem']}"


run_check(check_behaviour, ["alert_problem"])
