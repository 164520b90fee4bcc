"""1573. In an OTLP JSON log, `| json | body_stringValue=…` finds nothing, although each entry has that label.

The control filters on `severityText`.
"""

import json
import time

from connector_cluster import Cluster, list_entries, run_check


def check_behaviour(is_control):
    label, value = ("severityText", "WARN") if is_control else ("body_stringValue", "gateway is slow")
    with Cluster(["a"]) as cluster:
        now = time.time()
        record = {
            "timeUnixNano": str(int(now - 50) * 10**9),
            "severityText": "WARN",
            "body": {"stringValue": "gateway is slow"},
        }
        resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "payment"}}]}
        batch = {"resourceLogs": [{"resource": resource, "scopeLogs": [{"scope": {}, "logRecords": [record]}]}]}
        cluster.append_log("a", json.dumps(batch, separators=(",", ":")) + "\n")
        cluster.start_agents()
        cluster.start_server()
        ((_, _, labels),) = list_entries(cluster.query_loki('{node="a"} | json', now - 100, now)[1])
        status, body = cluster.query_loki(f'{{node="a"}} | json | {label}="{value}"', now - 100, now)
        if status != 200:
            return False, f"HTTP {status}: {body}"
        line_count = len(list_entries(body))
        return line_count == (
            labels.get(label) == value
        ), f"the entry has {label}={labels.get(label)!r}, and the filter finds {line_count} lines"


run_check(check_behaviour)
