"""1247. A line has a trace ID and, from a payload, another request's ID, and so links that request's lines to the
trace.

A stated assumption gives a pair to the logger. The control logs the foreign ID as `replayed`.
"""

from recorded_cluster import (
    MINUTE,
    SECOND,
    Cluster,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    is_acceptable,
    run_main,
)

REQUEST_ID = "7c9e6679-7425-40de-944b-e07fc1f90ae7"


def check_behaviour(is_control):
    start = get_past_second(10 * MINUTE)
    pairs = f"trace_id={format_trace_id(0)} {'replayed' if is_control else 'request_id'}={REQUEST_ID}"
    with Cluster(["proxy-1", "replay-1"]) as cluster:
        cluster.append_lines(
            "proxy-1", [format_event(start, "proxy", "upstream failed", "error", request_id=REQUEST_ID)]
        )
        cluster.append_lines("replay-1", [f"{format_time(start + 5 * SECOND)} INFO replaying {pairs}"])
        cluster.start_agents()
        result = cluster.run_query("traces", "{replaying} and {level:error}", "--since", "1h")
    return is_acceptable(
        result, result.count["certain"] == 0, is_control
    ), f"the replay has no error; the query gives {result.describe_count()}"


run_main(check_behaviour)
