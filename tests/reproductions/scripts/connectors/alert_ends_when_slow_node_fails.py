"""1549. A `duration>D` alert ends, without `InsituCoverage`, when the node whose events make the traces slow fails.

The control kills a node without events of these traces.
"""

# needs: alertmanager
# seconds: 15

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check, wait_until


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started", service="boot"))
        for index in range(10):
            start, trace_id = now - 200 + 5 * index, format_trace_id(index)
            cluster.append_log("gateway", format_event(start, "received", service="gateway", trace_id=trace_id))
            for delay, message in [(0.1, "charging"), (3, "charged")]:
                cluster.append_log(
                    "payment", format_event(start + delay, message, service="payment", trace_id=trace_id)
                )
        cluster.start_agents()
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        rule = format_rule(
            "slow", "traces = '{service:gateway} and duration>1s'", "count > 5", 'every = "1s", min_coverage = "50%"'
        )
        cluster.start_server("--rules", cluster.write_rules(rule), "--alertmanager", cluster.start_alertmanager())
        assert wait_until(lambda: cluster.list_active_alert_names() == ["slow"], 15), (
            "the alert does not fire on healthy nodes"
        )
        cluster.kill_agent("other" if is_control else "payment")
        time.sleep(12)
        names = cluster.list_active_alert_names()
        is_correct = names == ["slow"] if is_control else "slow" in names
        return is_correct, f"Alertmanager has {names}, expected slow"


run_check(check_behaviour)
