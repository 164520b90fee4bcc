"""2648. While an incident grows, a node's failure starts the alert of another group (the rest of 2157).

All errors begin in `payment`, on two nodes. One of them fails, so its traces count for `checkout`. Further errors on
the other node hide the decrease of `payment`, and `checkout` pages. The control kills a node without these traces.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

CHECKOUT_SPAN, PAYMENT_SPAN = "1" * 16, "2" * 16


def write_failures(cluster, node, first_index, start_time):
    for index in range(first_index, first_index + 10):
        seconds = start_time + 3 * (index - first_index)
        caller = {"service": "checkout", "trace_id": format_trace_id(index), "span_id": CHECKOUT_SPAN}
        callee = {**caller, "service": "payment", "span_id": PAYMENT_SPAN, "parent_span_id": CHECKOUT_SPAN}
        cluster.append_log(node, format_event(seconds + 1, "charge failed", "error", **callee))
        lines = format_event(seconds, "received", **caller) + format_event(seconds + 2, "failed", "error", **caller)
        cluster.append_log("checkout", lines)


def list_services(state):
    return sorted(alert["group"]["first_error.service"] for alert in state["firing"])


def check_behaviour(is_control):
    with Cluster(["checkout", "payment-1", "payment-2", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        write_failures(cluster, "payment-1", 0, now - 200)
        write_failures(cluster, "payment-2", 10, now - 150)
        cluster.start_agents()
        # One of four nodes is within this min_coverage, as one of 2,000 is within the default.
        body = "traces = '{level:error}'\nby = ['first_error.service']"
        rule = format_rule("failures", body, "count > 5", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert list_services(cluster.wait_for_evaluation("failures")) == ["payment"], "the first alert does not fire"
        cluster.kill_agent("other" if is_control else "payment-1")
        cluster.wait_for_evaluation("failures")
        write_failures(cluster, "payment-2", 20, now - 100)
        state = cluster.wait_for_evaluation("failures")
        return list_services(state) == ["payment"], f"firing {list_services(state)}, problem {state['problem']}"


run_check(check_behaviour)
