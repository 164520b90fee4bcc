"""2863. A printed exception joins the INFO access line before it, if the URL has a parenthesis or `|`.

With `--reason`, the line ends in `201 Created` instead. The control has neither.
"""

import sys

from log_cluster import Cluster, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    if "--reason" in sys.argv:
        request = f"POST /orders HTTP/1.1 {'200 OK' if is_control else '201 Created'}"
    else:
        request = f'"GET /odata/Products{"/1" if is_control else "(1)"} HTTP/1.1" 200 12'
    lines = [
        f"{format_milliseconds(get_start_time())} INFO {request}",
        "java.lang.IllegalStateException: no price",
        "\tat com.shop.Orders.charge(Orders.java:42)",
    ]
    with Cluster({"shop/app.log": lines}) as cluster:
        result = cluster.run_query("search", "level:error")
    return result.count == 1 or not result.is_complete, f"`level:error` finds {result}, expected 1"


if __name__ == "__main__":
    run_script(check_behavior)
