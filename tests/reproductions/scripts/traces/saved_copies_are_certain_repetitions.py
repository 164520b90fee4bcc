"""2223. With `--from`, `times` is `certain` for events in two logs that may repeat each other.

A logger writes each warning to two files, with two layouts. In the control, it retries twice, in one file.
"""

from trace_cluster import (
    MILLISECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    with Cluster(["node-1"]) as cluster:
        start, trace_id = get_past_second() + 11 * MILLISECOND, format_trace_id(0)
        cluster.append_lines("node-1", [format_event(start, "app", "retrying", "warn", trace_id=trace_id)])
        line = f"{format_time(start + MILLISECOND)} WARN retrying service=app trace_id={trace_id}"
        cluster.append_lines("node-1", [line], "app.log" if is_control else "warnings.log")
        cluster.start_agents()
        arguments = ["traces", "{retrying} times 2", "-n", "0"]
        live = cluster.run_query(*arguments)[1]
        path = cluster.save_result("saved.ndjson", "search", "*", "--limit", "all")
        saved = cluster.run_query(*arguments, "--from", path)[1]
    if live["count"]["certain"] != int(is_control):
        raise RuntimeError(f"the cluster has {describe_count(live)}")
    return saved["count"]["certain"] == int(is_control), (
        f"the cluster has {describe_count(live)}, and the file {describe_count(saved)}"
    )


run_main(check_behaviour)
