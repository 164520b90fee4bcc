"""1618. `--from` never compares an event's other readings, so `possible` becomes `certain` and `partial` becomes
`complete`.

One line has two candidates for its trace ID, and ten lines have `took` without a unit. With --control, both are
decided.
"""

from trace_cluster import (
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)


def check_behaviour(is_control):
    with Cluster(["api-1"]) as cluster:
        start, own_id, other_id = get_past_second(), format_trace_id(0), format_trace_id(1)
        suffix = "" if is_control else f" downstream trace_id={other_id}"
        cluster.append_lines("api-1", [f"{format_time(start)} ERROR call failed trace_id={own_id}{suffix}"], "text.log")
        values = ["20ms"] + ["2500ms" if is_control else 2500] * 10
        cluster.append_lines(
            "api-1",
            [
                format_event(start + index * SECOND, "api", "query ran", took=value)
                for index, value in enumerate(values)
            ],
        )
        cluster.start_agents()
        path = cluster.save_result("saved.ndjson", "search", "*", "-n", "all")
        live_traces, saved_traces = (
            cluster.run_query("traces", "{failed}", *flags)[1] for flags in ([], ["--from", path])
        )
        live_stats, saved_stats = (cluster.run_query("stats", "took>1s", *flags)[1] for flags in ([], ["--from", path]))
    are_traces_correct = saved_traces["count"]["certain"] <= live_traces["count"]["certain"] and (
        saved_traces["count"]["total"] == live_traces["count"]["total"] or is_flagged(saved_traces)
    )
    if is_control:
        are_traces_correct &= saved_traces["count"]["total"] == 1
    are_stats_correct = saved_stats["count"]["total"] == 10 or is_flagged(saved_stats)
    return are_traces_correct and are_stats_correct, (
        f"{{failed}}: cluster {describe_count(live_traces)}, --from {describe_count(saved_traces)}; "
        f"took>1s: cluster {describe_count(live_stats)}, --from {describe_count(saved_stats)}"
    )


run_main(check_behaviour, allowed_control_marks={"not_whole"})
