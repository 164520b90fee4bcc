"""1483. A request that recovers from 65 errors and then fails has the 65th recovered error as its first error, without
a flag.

Checkout asks two carriers for 65 quotes. Each lookup fails once, is retried and succeeds. Then payment declines the
card. With `--control`, there are 64 quotes.
"""

import time

from limit_cluster import Cluster, format_event, format_span_id, format_trace_id, run_main


def write_logs(cluster, quote_count):
    seconds, trace_id, root = time.time() - 600, format_trace_id(1), format_span_id(0)
    events = [("caller", "info", "checkout", root, "checkout started")]
    for index in range(quote_count):
        service, span_id = ["carrier-east", "carrier-west"][index % 2], format_span_id(index + 1)
        events += [
            ("callee", "error", service, span_id, "quote lookup failed, retrying"),
            ("callee", "info", service, span_id, "quote lookup successful attempt=2"),
            ("caller", "info", "checkout", root, "got quote"),
        ]
    events += [
        ("callee", "error", "payment", format_span_id(1000), "card declined"),
        ("caller", "error", "checkout", root, "checkout failed"),
    ]
    for index, (node, level, service, span_id, message) in enumerate(events):
        parent = {} if span_id == root else {"parent_span_id": root}
        with open(cluster.get_log_path(node), "a") as file:
            file.write(
                format_event(
                    seconds + index / 100,
                    level=level,
                    service=service,
                    trace_id=trace_id,
                    span_id=span_id,
                    **parent,
                    msg=message,
                )
            )
    return trace_id


def reproduce(is_control):
    with Cluster(["caller", "callee"]) as cluster:
        trace_id = write_logs(cluster, 64 if is_control else 65)
        cluster.start_agents()
        lookup = cluster.collect_records("trace", trace_id, "--clock-skew", "0")
        grouped = cluster.collect_records(
            "traces", '{"checkout failed"}', "--by", "first_error.service", "--clock-skew", "0"
        )
    marked = [event["service"] for event in lookup["records"][0]["events"] if event.get("first_error")]
    groups = [row["group"]["first_error.service"] for row in grouped["records"]]
    print("expected: the first error is payment's, or the result is not complete")
    print(
        f"observed: trace is {lookup['status']} and marks {marked}; --by first_error.service is "
        f"{grouped['status']} with {groups}"
    )
    return (lookup["status"] == "complete" and marked != ["payment"]) or (
        grouped["status"] == "complete" and groups != ["payment"]
    )


run_main(reproduce)
