"""1163. A log without years has three lines whose pauses add up to just over a year, and the first is dated a year
late.

This is assumption A7. In the control, the file's name has the first line's date.
"""

from datetime import UTC, datetime

from recorded_cluster import MINUTE, SECOND, Cluster, format_window, is_acceptable, run_main, set_modification_time

TIMES = [datetime(2023, 3, 4, 23, tzinfo=UTC), datetime(2023, 12, 26, tzinfo=UTC), datetime(2024, 3, 5, tzinfo=UTC)]


def check_behaviour(is_control):
    name = "job-20230304.log" if is_control else "job.log"
    first_time, _, last_time = (int(value.timestamp()) * SECOND for value in TIMES)
    with Cluster(["batch-1"]) as cluster:
        lines = [f"{value:%b %e %T} web1 cron[9]: serial {index}" for index, value in enumerate(TIMES)]
        cluster.append_lines("batch-1", lines, name)
        set_modification_time(cluster.get_log_path("batch-1", name), last_time)
        cluster.start_agents()
        result = cluster.run_query("search", "serial", *format_window(first_time - MINUTE, first_time + MINUTE))
    return is_acceptable(
        result, result.count["total"] == 1, is_control
    ), f"one line was written in the window; the search gives {result.describe_count()}"


run_main(check_behaviour)
