"""1541. While a node is down, `duration<D` matches slow traces as `possible`, and alerts count them.

All ten requests take 3 s. The control leaves the payment node running.
"""

# needs: alertmanager
# seconds: 15

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check, wait_until

PATTERN = "traces = '{service:gateway} and duration<1s'"
SETTINGS = 'every = "1s", min_coverage = "50%"'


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
        rules = format_rule("few-fast", PATTERN, "count < 5", SETTINGS) + format_rule(
            "many-fast", PATTERN, "count > 5", SETTINGS
        )
        cluster.start_server("--rules", cluster.write_rules(rules), "--alertmanager", cluster.start_alertmanager())
        assert wait_until(lambda: cluster.list_active_alert_names() == ["few-fast"], 15), (
            "few-fast does not fire on healthy nodes"
        )
        if not is_control:
            cluster.kill_agent("payment")
        time.sleep(12)
        names = cluster.list_active_alert_names()
        is_correct = names == ["few-fast"] if is_control else "few-fast" in names and "many-fast" not in names
        return (
            is_correct,
            (
                f"Alertmanager has {names}, expected few-fast without many-fast; count "
                f"{cluster.fetch_alert_state('few-fast')['count']}, true count 0"
            ),
        )


run_check(check_behaviour)
