"""1739. Rich's handler leaves out a timestamp that equals the previous one, and such a record joins the previous event.

The control repeats the timestamp on each record (`omit_repeated_times=False`).
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

ERROR_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time(60)
    for number in range(ERROR_COUNT):
        time = f"[{add_seconds(start, number):%Y-%m-%d %H:%M:%S}]"
        for index, (level, message) in enumerate(
            [("INFO", "order started"), ("WARNING", "retrying"), ("ERROR", "order failed")]
        ):
            lines.append(
                f"{time if index == 0 or is_control else ' ' * len(time)} {level:<8} {message:<40} "
                f"orders.py:{20 + index}"
            )
    with Cluster({"app/orders.log": lines}) as cluster:
        result = cluster.run_query("search", "level:error")
    return (
        result.count == ERROR_COUNT or not result.is_complete,
        f"`level:error` finds {result}, expected {ERROR_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
