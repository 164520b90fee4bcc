"""1631. `--from` is `complete` for a file in which an export is cut at a line's end and another result follows.

An export of 1,000 errors ends after 400 lines, and an export of warnings is appended. With --control, the first export
is whole.
"""

from trace_cluster import MILLISECOND, Cluster, describe_count, format_event, get_past_second, run_main

EVENT_COUNT = 1000


def check_behaviour(is_control):
    with Cluster(["api-1"]) as cluster:
        start = get_past_second()
        cluster.append_lines(
            "api-1",
            [
                format_event(start + index * MILLISECOND, "api", "request", ["error", "warn"][index % 2])
                for index in range(2 * EVENT_COUNT)
            ],
        )
        cluster.start_agents()
        errors, warnings = (
            cluster.run_command("search", f"level:{level}", "-n", "all").stdout.splitlines(keepends=True)
            for level in ("error", "warn")
        )
        with open(f"{cluster.root}/incident.ndjson", "wb") as file:
            file.writelines((errors if is_control else errors[:400]) + warnings)
        summary = cluster.run_query("stats", "level:error", "--from", file.name)[1]
    return summary["count"]["total"] == EVENT_COUNT or summary[
        "status"
    ] == "truncated", f"of {EVENT_COUNT} errors, --from counts {describe_count(summary)}"


run_main(check_behaviour)
