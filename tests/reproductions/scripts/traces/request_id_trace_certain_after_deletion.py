"""1625. A trace that is named by a request ID is `certain` beside the `deleted` gap of the log that had its pair.

lb logs only request IDs, payment only trace IDs, and checkout both. Retention deletes checkout's oldest rotation, which
its agent had listed. With --control, checkout's agent is killed in place of that.
"""

import os

from trace_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    list_marks,
    run_main,
)

REQUEST_COUNT = 10


def check_behaviour(is_control):
    with Cluster(["lb-1", "checkout-1", "payment-1"]) as cluster:
        start = get_past_second()
        for number in range(REQUEST_COUNT):
            now, trace_id, request_id = (
                start + number * SECOND,
                format_trace_id(number),
                f"req-{format_span_id(number)}",
            )
            cluster.append_lines(
                "checkout-1",
                [format_event(now, "checkout", "started", trace_id=trace_id, request_id=request_id)],
                "app.log.1",
            )
            cluster.append_lines(
                "payment-1", [format_event(now + MILLISECOND, "payment", "declined", "error", trace_id=trace_id)]
            )
            cluster.append_lines(
                "lb-1", [format_event(now + 2 * MILLISECOND, "lb", "POST /checkout", "error", request_id=request_id)]
            )
        cluster.append_lines("checkout-1", [format_event(start + 5 * MINUTE, "checkout", "idle")])
        cluster.start_agents()
        arguments = ["traces", "{level:error}", "--coordinator", "lb-1"]
        before = cluster.run_query(*arguments)[1]
        if is_control:
            cluster.kill_agent("checkout-1")
        else:
            os.remove(cluster.get_log_path("checkout-1", "app.log.1"))
        traces, after = cluster.run_query(*arguments)
    reasons = sorted(
        {gap["reason"] for node in after["coverage"]["nodes"] for gap in node["gaps"]} - {"before_oldest_log"}
    )
    if before["count"]["total"] != REQUEST_COUNT or not reasons:
        raise RuntimeError(
            f"unexpected setup: {describe_count(before)} before the fault, and the gaps {reasons} after it"
        )
    certain_count = sum(trace["match"] == "certain" for trace in traces if trace["trace_id"].startswith("req-"))
    is_correct = certain_count == 0
    if is_control:
        is_correct &= not list_marks([], before) and (after["count"]["total"], after["count"]["certain"]) == (
            2 * REQUEST_COUNT,
            REQUEST_COUNT,
        )
    return is_correct, (
        f"{REQUEST_COUNT} failed requests count as {describe_count(after)} beside the gaps {reasons}; "
        f"{certain_count} certain traces are named by a request ID"
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "possible", "not_whole", "unreachable"})
