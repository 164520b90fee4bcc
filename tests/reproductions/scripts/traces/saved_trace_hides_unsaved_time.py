"""2365. `--from` takes the time between a saved result's window and an event of one of its timelines as saved.

Payments fail throughout 50 minutes. The failures of the first and of the last 10 minutes are saved, with `traces`. One
trace of the last result began 45 minutes earlier, so the 30 minutes between the two have no gap, and no failures.
With --control, that trace has no early event.
"""

from trace_cluster import (
    MINUTE,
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
    start = get_past_second(55 * MINUTE)

    def format_window(first_minute, last_minute):
        since, until = (format_time(start + minute * MINUTE) for minute in (first_minute, last_minute))
        return ["--since", since, "--until", until]

    with Cluster(["node-1"]) as cluster:
        for number in range(50):
            time = start + number * MINUTE + SECOND
            cluster.append_lines("node-1", [format_event(time, "payment", "failed", trace_id=format_trace_id(number))])
        if not is_control:
            line = format_event(start + SECOND, "checkout", "ordered", trace_id=format_trace_id(45))
            cluster.append_lines("node-1", [line], "checkout.log")
        cluster.start_agents()
        path = f"{cluster.root}/saved.ndjson"
        with open(path, "wb") as file:
            file.writelines(
                cluster.run_command("traces", "{failed}", "--limit", "all", *format_window(*window)).stdout
                for window in [(0, 10), (40, 50)]
            )
        arguments = ["traces", "{failed}", "-n", "0", *format_window(15, 35)]
        live = cluster.run_query(*arguments)[1]
        saved = cluster.run_query(*arguments, "--from", path)[1]
    return is_flagged(saved), (
        f"minutes 15 to 35 have {describe_count(live)} on the cluster, and {describe_count(saved)} in the file"
    )


run_main(check_behaviour, allowed_control_marks={"partial", "unreadable", "inexact"})
