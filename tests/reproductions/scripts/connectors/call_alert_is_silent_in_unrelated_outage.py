"""2141. An alert on `{A} > {B}` counts 0 while any node is missing, although the matches name their parent spans.

The control kills no node.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

GATEWAY_SPAN, PAYMENT_SPAN = "1" * 16, "2" * 16


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started", service=node))
        for index in range(10):
            start, trace_id = now - 200 + 5 * index, format_trace_id(index)
            caller = {"service": "gateway", "trace_id": trace_id, "span_id": GATEWAY_SPAN}
            callee = {**caller, "service": "payment", "span_id": PAYMENT_SPAN, "parent_span_id": GATEWAY_SPAN}
            cluster.append_log("gateway", format_event(start, "received", **caller))
            cluster.append_log("payment", format_event(start + 1, "charge failed", "error", **callee))
            cluster.append_log("gateway", format_event(start + 2, "answered", **caller))
        cluster.start_agents()
        if not is_control:
            cluster.kill_agent("other")
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        rule = format_rule(
            "failed-calls",
            "traces = '{service:gateway} > {service:payment level:error}'",
            "count > 5",
            'every = "1s", min_coverage = "50%"',
        )
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("failed-calls")
        return bool(state["firing"]), f"count {state['count']} of 10, firing {state['firing']}: {state['problem']}"


run_check(check_behaviour)
