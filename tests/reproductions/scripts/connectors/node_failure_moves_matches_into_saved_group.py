"""2654. A node's failure starts the alert of a rule with `group`, without `InsituCoverage` (2157 beside 2152).

All errors begin in `payment`, and the rule selects those that begin in `checkout`. The control kills an idle node.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

CHECKOUT_SPAN, PAYMENT_SPAN = "1" * 16, "2" * 16


def write_failures(cluster, start_time):
    for index in range(10):
        seconds = start_time + 3 * index
        caller = {"service": "checkout", "trace_id": format_trace_id(index), "span_id": CHECKOUT_SPAN}
        callee = {**caller, "service": "payment", "span_id": PAYMENT_SPAN, "parent_span_id": CHECKOUT_SPAN}
        cluster.append_log("payment", format_event(seconds + 1, "charge failed", "error", **callee))
        lines = format_event(seconds, "received", **caller) + format_event(seconds + 2, "failed", "error", **caller)
        cluster.append_log("checkout", lines)


def check_behaviour(is_control):
    with Cluster(["checkout", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        write_failures(cluster, now - 200)
        cluster.start_agents()
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        body = "traces = '{level:error}'\ngroup = '1:first_error.service=checkout'"
        rule = format_rule("failures", body, "count > 5", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert cluster.wait_for_evaluation("failures")["count"] == 0, "the rule has matches on all logs"
        cluster.kill_agent("other" if is_control else "payment")
        state = cluster.wait_for_evaluation("failures")
        return not state["firing"], f"count {state['count']} for a true 0, firing {state['firing']}: {state['problem']}"


run_check(check_behaviour)
