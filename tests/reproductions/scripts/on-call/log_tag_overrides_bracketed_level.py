"""2672. In `TIME LOG [ERROR] text`, the level is `info`, since the line has the form of NestJS's `LOG [context]`.

In the control, the tag is `APP`.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10


def check_behavior(is_control):
    start, tag = get_start_time(), "APP" if is_control else "LOG"
    times = [format_milliseconds(add_seconds(start, number)) for number in range(ERROR_COUNT)]
    with Cluster({"web/shop.log": [f"{time} {tag} [ERROR] connection lost" for time in times]}) as cluster:
        errors = cluster.run_query("search", "level:error")
    return errors.count == ERROR_COUNT, f"`level:error` finds {errors}, expected {ERROR_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
