"""2796. After `INFO Connecting (max 3 attempts)`, three printed exceptions join that record, and none is an error.

The control says `max 3 tries`. The first exception joins the record in both.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    start = get_start_time()
    lines = [
        f"{format_milliseconds(start)} INFO Connecting to db (max 3 {'tries' if is_control else 'attempts'})",
        *["java.net.ConnectException: Connection refused", "\tat com.shop.Pool.open(Pool.java:41)"] * 3,
        f"{format_milliseconds(add_seconds(start, 3))} INFO Using the cache",
    ]
    with Cluster({"shop/app.log": lines}) as cluster:
        result = cluster.run_query("search", "level:error")
    return result.count >= 2 or not result.is_complete, f"`level:error` finds {result}, expected at least 2"


if __name__ == "__main__":
    run_script(check_behavior)
