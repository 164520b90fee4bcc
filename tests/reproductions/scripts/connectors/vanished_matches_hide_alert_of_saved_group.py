"""2833. A node's failure silences a rule with `group` on a logged field, by that node's matches of all other values.

`payment-1` had 1,000 failed charges of adyen, which cannot match without it. After it fails, 500 failed charges of
stripe on `payment-2`, each with all its lines, start no alert for `hold`. The control kills a node without such traces.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

BODY = """traces = '{service:checkout received} then {service:payment level:error}'
group = ['provider="stripe"']"""


def write_failures(cluster, node, provider, indexes):
    for index in indexes:
        start, trace_id = time.time() - 60, format_trace_id(index)
        cluster.append_log("checkout", format_event(start, "received", service="checkout", trace_id=trace_id))
        fields = {"service": "payment", "provider": provider, "trace_id": trace_id}
        cluster.append_log(node, format_event(start + 2, "charge failed", "error", **fields))


def check_behaviour(is_control):
    with Cluster(["checkout", "payment-1", "payment-2", "other"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        write_failures(cluster, "payment-1", "adyen", range(1000))
        cluster.start_agents()
        # One of four nodes is within this min_coverage, as one of 2,000 is within the default.
        rule = format_rule("stripe", BODY, "count > 20", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("stripe")
        assert state["count"] == 0 and not state["problem"], state
        cluster.kill_agent("other" if is_control else "payment-1")
        cluster.wait_for_evaluation("stripe")
        write_failures(cluster, "payment-2", "stripe", range(1000, 1500))
        state = cluster.wait_for_evaluation("stripe")
        return bool(state["firing"]), f"count {state['count']}, firing {state['firing']}, problem {state['problem']}"


run_check(check_behaviour)
