"""2642. In logs with request IDs, an alert on a call counts at most 200 while any node is missing (the rest of 2141).

With `by`, each group counts 0. The control kills no node.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, run_check

PATTERN = "traces = '{service:gateway} > {service:payment level:error}'\nsince = '10m'"
BODIES = {"all": PATTERN, "by-provider": f"{PATTERN}\nby = ['provider']"}


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started", service=node))
        for index in range(1000):
            start = now - 300 + index / 4
            caller = {"service": "gateway", "request_id": f"req-{index:08d}ab"}
            callee = {**caller, "service": "payment", "provider": ["adyen", "stripe"][index % 2]}
            cluster.append_log("gateway", format_event(start, "received", **caller))
            cluster.append_log("payment", format_event(start + 0.05, "charge failed", "error", **callee))
            cluster.append_log("gateway", format_event(start + 0.1, "answered", **caller))
        cluster.start_agents()
        if not is_control:
            cluster.kill_agent("other")
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        settings = 'every = "1s", min_coverage = "50%"'
        rules = "".join(format_rule(name, body, "count > 300", settings) for name, body in BODIES.items())
        cluster.start_server("--rules", cluster.write_rules(rules))
        states = {name: cluster.wait_for_evaluation(name) for name in BODIES}
        figures = {name: (state["count"], len(state["firing"])) for name, state in states.items()}
        return all(state["firing"] for state in states.values()), f"of 1000 calls, (count, alerts) are {figures}"


run_check(check_behaviour)
