"""2157. With `by` on a pattern, the failure of a node moves its matches to another group, whose alert then starts.

No group is above the limit on all logs. The control kills a node without events of these traces.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

CALLERS = ["orders", "quotes", "billing"]


def check_behaviour(is_control):
    with Cluster(["db", "app", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        for index in range(12):
            start, trace_id = now - 200 + 5 * index, format_trace_id(index)
            cluster.append_log("db", format_event(start, "deadlock", "error", service="db", trace_id=trace_id))
            fields = {"service": CALLERS[index % 3], "trace_id": trace_id}
            cluster.append_log("app", format_event(start + 1, "request failed", "error", **fields))
        cluster.start_agents()
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        settings = 'every = "1s", min_coverage = "50%"'
        rule = format_rule("failures", "traces = '{level:error}'\nby = ['service']", "count > 5", settings)
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("failures")
        assert state["count"] == 12 and not state["firing"], state
        cluster.kill_agent("other" if is_control else "app")
        state = cluster.wait_for_evaluation("failures")
        return not state["firing"], f"firing {state['firing']}, problem {state['problem']}"


run_check(check_behaviour)
