"""2067. A fallback that is logged as a warning hides the first error, although the same span logs that it failed.

The caller that only reports the 503 is the single, unmarked first error. The control does not log the fallback.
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
    ("payment", "error", "card database timed out"),
    ("payment", "warn", "falling back to the replica"),
    ("payment", "warn", "replica unavailable too"),
    ("payment", "info", "responded status=503"),
    ("gateway", "info", "rendering response"),
    ("gateway", "error", "payment returned 503"),
]
TRIGGER_MESSAGE = "falling back to the replica"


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
