"""2144. An alert's link lacks the rule's `lookback`, `margin` and a pattern's group, so it opens other matches.

The control's rules have none of these.
"""

# needs: alertmanager

import time
import urllib.parse

from connector_cluster import (
    Cluster,
    format_event,
    format_rule,
    format_trace_id,
    parse_records,
    run_check,
    wait_until,
)

RULES = {
    "lookback": "traces = '{enqueued} then {expired}'\nlookback = '30m'",
    "margin": "traces = '{expired} and not {enqueued}'\nmargin = '1m'",
    "group": "traces = '{expired}'\nby = ['provider']",
}


def check_behaviour(is_control):
    with Cluster(["worker"]) as cluster:
        now = time.time()
        cluster.append_log("worker", format_event(now - 9000, "started"))
        for age, message in [(900, "enqueued"), (100, "expired")]:
            for index in range(10):
                fields = {"trace_id": format_trace_id(index), "provider": "adyen" if index < 7 else "stripe"}
                cluster.append_log("worker", format_event(now - age + index, message, **fields))
        cluster.start_agents()
        bodies = {"plain": "traces = '{expired}'"} if is_control else RULES
        rules = "".join(format_rule(name, f"{body}\nsince = '5m'", "count > 5") for name, body in bodies.items())
        cluster.start_server("--rules", cluster.write_rules(rules), "--alertmanager", cluster.start_alertmanager())
        assert wait_until(lambda: cluster.list_active_alert_names() == sorted(bodies), 60), "the alerts do not fire"
        counts = {}
        for alert in cluster.list_active_alerts():
            # The page sends the link's parameters unchanged.
            parameters = urllib.parse.parse_qsl(urllib.parse.urlsplit(alert["annotations"]["link"]).query)
            summary = parse_records(cluster.send_request("/api/v1/traces", parameters)[1])[-1]
            assert summary["status"] == "complete", summary
            counts[alert["labels"]["alertname"]] = (int(alert["annotations"]["count"]), summary["count"]["total"])
        is_correct = all(alert_count == link_count for alert_count, link_count in counts.values())
        return is_correct, f"the counts of each alert and of its complete link are {counts}"


run_check(check_behaviour)
