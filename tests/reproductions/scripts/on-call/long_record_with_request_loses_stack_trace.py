"""2670. An INFO or DEBUG record of 256 bytes or more that quotes a request line passes for an access line. Its stack
trace becomes an error without a trace ID.

With `--status`, the record is short and has a status. In the control, it is short and has none.
"""

import sys

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

RECORD_COUNT = 10


def check_behavior(is_control):
    if is_control:
        message = "GET /prices HTTP/1.1 timed out, using the cache"
    elif "--status" in sys.argv:
        message = "GET /prices HTTP/1.1 returned 503 from upstream, using the cache"
    else:
        url = "/api/v1/prices?sku=1234567&currency=EUR&locale=en-GB&expand=tax,discount"
        message = f"GET {url} HTTP/1.1 timed out, using the cache"
    lines, start = [], get_start_time()
    for number in range(RECORD_COUNT):
        time = format_milliseconds(add_seconds(start, 10 * number))
        ids = f"[{create_hex_id(32)}-{create_hex_id(16)}]"
        lines += [
            f"{time}  INFO 77 --- [shop] [nio-8080-exec-1] {ids} {'c.e.shop.PriceClient':40} : {message}",
            "",
            "java.net.SocketTimeoutException: Read timed out",
            "\tat com.example.shop.PriceClient.getPrice(PriceClient.java:42) ~[classes/:na]",
            "",
        ]
    with Cluster({"web/shop.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{SocketTimeoutException}")
    return (
        errors.count == 0 and traces.count == RECORD_COUNT,
        f"`level:error` finds {errors}, expected 0; {traces} traces have the exception, expected {RECORD_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
