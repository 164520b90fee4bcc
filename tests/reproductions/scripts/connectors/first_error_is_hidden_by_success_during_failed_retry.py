"""2066. Any success after `retrying` hides the first error, although the call then gives up and responds with 503.

The caller that only reports the 503 is the single first error, without a doubt. The control has no success line.
"""

import time

from connector_cluster import Cluster, format_event, format_trace_id, run_check

SPANS = {
    "gateway": {"span_id": "00a1b2c3d4e5f601"},
    "payment": {"span_id": "00a1b2c3d4e5f602", "parent_span_id": "00a1b2c3d4e5f601"},
}
# The service, the level and the message of each event. They are a second apart.
EVENTS = [
    ("gateway", "info", "received"),
    ("payment", "info", "charging"),
    ("payment", "error", "card database timed out, retrying"),
    ("payment", "info", "reconnected successfully"),
    ("payment", "warn", "charge failed again, giving up"),
    ("payment", "info", "responded status=503"),
    ("gateway", "error", "payment returned 503"),
]
TRIGGER_MESSAGE = "reconnected successfully"


def check_behaviour(is_control):
    with Cluster(["gateway", "payment"]) as cluster:
        start, trace_id = time.time() - 300, format_trace_id(1)
        for index, (service, level, message) in enumerate(EVENTS):
            if not (is_control and message == TRIGGER_MESSAGE):
                line = format_event(start + index, message, level, service=service, trace_id=trace_id, **SPANS[service])
                cluster.append_log(service, line)
        cluster.start_agents()
        (trace,), _ = cluster.run_query("trace", trace_id)
        marked = [it["service"] for it in trace["events"] if it.get("first_error") or it.get("possible_first_error")]
        (row,), summary = cluster.run_query("traces", "{level:error}", "--by", "first_error.service")
        return (
            "payment" in marked,
            f"the failure began in payment; marked {marked}, {row['group']}, {summary['status']}",
        )


run_check(check_behaviour)
