"""2836. A node's failure starts the alert of a rule with `group` on a logged field (the rest of 2654).

The last error of each trace decides its group, and has another provider than the one before. The control kills an
idle node.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["primary", "fallback", "idle-1", "idle-2"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        for index in range(10):
            for delay, (node, provider) in enumerate([("primary", "first"), ("fallback", "second")]):
                fields = {"trace_id": format_trace_id(index), "provider": provider}
                cluster.append_log(node, format_event(now - 200 + 5 * index + 2 * delay, "failed", "error", **fields))
        cluster.start_agents()
        body = "traces = '{level:error}'\ngroup = ['provider=\"first\"']"
        rule = format_rule("failures", body, "count > 5", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert not cluster.wait_for_evaluation("failures")["firing"], "the alert fires on all logs"
        cluster.kill_agent("idle-1" if is_control else "fallback")
        state = cluster.wait_for_evaluation("failures")
        return not state["firing"], f"firing {state['firing']} for a true 0, problem {state['problem']}"


run_check(check_behaviour)
