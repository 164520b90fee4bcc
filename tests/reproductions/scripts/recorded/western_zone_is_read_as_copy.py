"""1418. A job in Lima writes one line in its local time, and a host in UTC dates it five hours early.

This is assumption A6. The control sets `timezone`.
"""

from recorded_cluster import (
    HOUR,
    MINUTE,
    Cluster,
    format_time,
    get_past_second,
    is_acceptable,
    run_main,
    set_modification_time,
)


def check_behaviour(is_control):
    source = '[{ paths = ["LOGS/*.log"], timezone = "America/Lima" }]' if is_control else '[{ paths = ["LOGS/*.log"] }]'
    with Cluster(["batch-1"], {"batch-1": source}) as cluster:
        write_time = get_past_second(MINUTE)
        cluster.append_lines(
            "batch-1", [f"{format_time(write_time - 5 * HOUR)[:19].replace('T', ' ')} ERROR upload failed"]
        )
        set_modification_time(cluster.get_log_path("batch-1"), write_time)
        cluster.start_agents()
        result = cluster.run_query("search", "failed", "--since", "1h")
    return is_acceptable(
        result, result.count["total"] == 1, is_control
    ), f"the upload failed a minute ago; the last hour has {result.describe_count()}"


run_main(check_behaviour)
