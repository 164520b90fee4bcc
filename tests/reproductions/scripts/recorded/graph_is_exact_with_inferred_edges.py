"""1404. Without parent span IDs, `graph` lacks a real edge and has a false one, in a result that is `complete` and
exact.

gateway calls checkout and recommendations in parallel, and the call of checkout is the longer one. The control logs
parent span IDs.
"""

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    is_acceptable,
    run_main,
)

REQUEST_COUNT = 300
SPAN_TIMES_MS = {"gateway": (0, 4000), "checkout": (700, 3300), "recommendations": (1400, 2600)}


def check_behaviour(is_control):
    with Cluster([f"{service}-1" for service in SPAN_TIMES_MS]) as cluster:
        start = get_past_second(40 * MINUTE)
        for index, (service, times) in enumerate(SPAN_TIMES_MS.items()):
            cluster.append_lines(
                f"{service}-1",
                [
                    format_event(
                        start + number * 5 * SECOND + milliseconds * MILLISECOND,
                        service,
                        message,
                        trace_id=format_trace_id(number),
                        span_id=format_span_id(3 * number + index),
                        parent_span_id=format_span_id(3 * number) if index and is_control else None,
                    )
                    for number in range(REQUEST_COUNT)
                    for milliseconds, message in zip(times, ["request received", "request completed"], strict=False)
                ],
            )
        cluster.start_agents()
        result = cluster.run_query("graph")
    actual = {f"{edge['caller']}>{edge['callee']}": edge["count"] for edge in result.select_records("edge")}
    expected = {"gateway>checkout": REQUEST_COUNT, "gateway>recommendations": REQUEST_COUNT}
    inferred_count = sum(edge["inferred_count"] for edge in result.select_records("edge"))
    return is_acceptable(
        result, actual == expected, is_control
    ), f"edges {actual} ({inferred_count} inferred calls), expected {expected}; count {result.describe_count()}"


run_main(check_behaviour)
