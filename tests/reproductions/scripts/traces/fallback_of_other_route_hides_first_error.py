"""2092. A caller's fallback that names another route proves a recovery, and a later error is named as the first.

`payment` fails at /charge. The caller falls back for /ads, and its cleanup then fails. With --logged-call, no line has
a route, and the call to `ads` logs its start. With --control, the caller logs no fallback.
"""

import sys

from trace_cluster import (
    MILLISECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    is_logged_call = "--logged-call" in sys.argv
    events = [
        ("checkout", "info", "order begins", None),
        ("payment", "error", "card error", "/charge"),
        *[("ads", "info", "request received", None)] * is_logged_call,
        ("checkout", "warn", "ads timed out" + ("" if is_control else ", falling back to default ads"), "/ads"),
        ("inventory", "error", "release error", "/release"),
        ("checkout", "error", "order error", None),
    ]
    services = ["checkout", "payment", "ads", "inventory"]
    with Cluster(["node-1"]) as cluster:
        start = get_past_second()
        for index, (service, level, message, route) in enumerate(events):
            line = format_event(
                start + index * 10 * MILLISECOND,
                service,
                message,
                level,
                trace_id=format_trace_id(0),
                span_id=format_span_id(services.index(service)),
                parent_span_id=None if service == "checkout" else format_span_id(0),
                route=None if is_logged_call else route,
            )
            cluster.append_lines("node-1", [line], f"{service}.log")
        cluster.start_agents()
        records, summary = cluster.run_query("traces", "{service:payment}")
    candidates = [
        event["service"]
        for event in records[0]["events"]
        if event.get("first_error") or event.get("possible_first_error")
    ]
    return (
        "payment" in candidates,
        f"the first error is in payment; the candidates are {candidates}, {summary['status']}",
    )


run_main(check_behaviour, allowed_control_marks={"possible_first_error"})
