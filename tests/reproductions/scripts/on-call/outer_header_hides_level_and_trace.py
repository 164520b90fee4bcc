"""1947. In the catalina.out of Debian's Tomcat, rsyslog's `[time] [info]` hides the level and trace ID of an
application's record.

The control has the same records behind rsyslog's default header.
"""

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

FAILURE_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(FAILURE_COUNT):
        time, ids = add_seconds(start, number + 0.25), f"[{create_hex_id(32)}-{create_hex_id(16)}]"
        header = (
            f"{time:%Y-%m-%dT%H:%M:%S.%f}+00:00 shop tomcat10[4711]:"
            if is_control
            else f"[{time:%Y-%m-%d %H:%M:%S}] [info]"
        )
        for level, message in [("INFO", "checkout started"), ("ERROR", "checkout failed")]:
            lines.append(
                f"{header} {format_milliseconds(time)} {level:>5} 4711 --- [checkout] [nio-8080-exec-1] {ids} "
                f"com.belmora.shop.CheckoutController      : {message}"
            )
    with Cluster({"shop/catalina.out": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{failed}")
    is_right = all(result.count == FAILURE_COUNT or not result.is_complete for result in (errors, traces))
    return is_right, f"`level:error` finds {errors}, and `{{failed}}` {traces}, expected {FAILURE_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
