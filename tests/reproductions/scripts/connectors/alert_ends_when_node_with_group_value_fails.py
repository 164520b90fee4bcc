"""2156. A pattern's alert ends, and one without its label starts, when the node that logs the value of `by` fails.

The control kills a node without events of these traces.
"""

# needs: alertmanager
# seconds: 15

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check, wait_until


def list_labels(cluster):
    return [alert["labels"] for alert in cluster.list_active_alerts()]


def check_behaviour(is_control):
    with Cluster(["checkout", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        for index in range(10):
            start, trace_id = now - 200 + 5 * index, format_trace_id(index)
            cluster.append_log("payment", format_event(start, "charging", trace_id=trace_id, provider="adyen"))
            cluster.append_log("checkout", format_event(start + 1, "checkout failed", "error", trace_id=trace_id))
        cluster.start_agents()
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        settings = 'every = "1s", min_coverage = "50%"'
        rule = format_rule("failures", "traces = '{level:error}'\nby = ['provider']", "count > 5", settings)
        cluster.start_server("--rules", cluster.write_rules(rule), "--alertmanager", cluster.start_alertmanager())
        expected = {"alertname": "failures", "provider": "adyen"}
        assert wait_until(lambda: list_labels(cluster) == [expected], 60), "the alert does not fire on healthy nodes"
        cluster.kill_agent("other" if is_control else "payment")
        time.sleep(12)
        labels = list_labels(cluster)
        failures = [item for item in labels if item["alertname"] == "failures"]
        return failures == [expected], f"Alertmanager has {labels}, expected {expected}"


run_check(check_behaviour)
