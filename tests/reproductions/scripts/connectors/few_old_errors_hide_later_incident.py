"""2832. A few errors of a node that then fails hide another service's incident of any size, for `hold`.

Ten errors began in `payment-1` and reached `checkout`. That share grows with the total, so none of 2,000 later errors
of `checkout` counts, and no alert of the rule fires. The control kills a node without those traces.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

CHECKOUT_SPAN, PAYMENT_SPAN = "1" * 16, "2" * 16
BODIES = {"by": "by = ['first_error.service']", "group": "group = ['first_error.service=\"checkout\"']"}


def check_behaviour(is_control):
    with Cluster(["checkout", "payment-1", "payment-2", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        for index in range(10):
            start = now - 200 + 3 * index
            caller = {"service": "checkout", "trace_id": format_trace_id(index), "span_id": CHECKOUT_SPAN}
            callee = {**caller, "service": "payment", "span_id": PAYMENT_SPAN, "parent_span_id": CHECKOUT_SPAN}
            cluster.append_log("checkout", format_event(start, "received", **caller))
            cluster.append_log("payment-1", format_event(start + 1, "charge failed", "error", **callee))
            cluster.append_log("checkout", format_event(start + 2, "failed", "error", **caller))
        cluster.start_agents()
        # One of four nodes is within this min_coverage, as one of 2,000 is within the default.
        settings = 'every = "1s", min_coverage = "50%"'
        rules = [
            format_rule(name, f"traces = '{{level:error}}'\n{it}", "count > 20", settings)
            for name, it in BODIES.items()
        ]
        cluster.start_server("--rules", cluster.write_rules("".join(rules)))
        assert not any(cluster.wait_for_evaluation(name)["problem"] for name in BODIES), "the fleet is not healthy"
        cluster.kill_agent("other" if is_control else "payment-1")
        cluster.wait_for_evaluation("by")
        for index in range(10, 2010):
            fields = {**caller, "trace_id": format_trace_id(index)}
            cluster.append_log("checkout", format_event(time.time(), "template is missing", "error", **fields))
        states = {name: cluster.wait_for_evaluation(name) for name in BODIES}
        figures = {name: (state["count"], len(state["firing"]), state["problem"]) for name, state in states.items()}
        return all(state["firing"] for state in states.values()), f"(count, alerts, problem) are {figures}"


run_check(check_behaviour)
