"""1626. An absence is `certain` although a line without a timestamp refutes it, and that line's bounds include the
window.

Three hours ago, api logged `job started` and worker logged `job completed` without a timestamp. worker's log has grown
since, before its agent first ran. With --control, worker's lines have timestamps.
"""

from trace_cluster import (
    HOUR,
    MINUTE,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_current_time,
    get_past_second,
    run_main,
)

REQUEST_COUNT = 10


def check_behaviour(is_control):
    with Cluster(["api-1", "worker-1"]) as cluster:
        start = get_past_second(3 * HOUR)
        cluster.append_lines(
            "api-1",
            [
                format_event(start + number * SECOND, "api", "job started", trace_id=format_trace_id(number))
                for number in range(REQUEST_COUNT)
            ],
        )
        entries = [
            (start + (number + 1) * SECOND, f"INFO job completed trace_id={format_trace_id(number)}")
            for number in range(REQUEST_COUNT)
        ]
        entries.append((get_current_time(), "INFO idle"))
        cluster.append_lines(
            "worker-1", [f"{format_time(line_time)} {text}" if is_control else text for line_time, text in entries]
        )
        cluster.start_agents()
        summary = cluster.run_query(
            "traces",
            "{started} and not {completed}",
            "-n",
            "0",
            "--since",
            format_time(start),
            "--until",
            format_time(start + MINUTE),
        )[1]
    return summary["count"][
        "certain"
    ] == 0, f"all {REQUEST_COUNT} jobs completed within 1 s; started and not completed finds {describe_count(summary)}"


run_main(check_behaviour)
