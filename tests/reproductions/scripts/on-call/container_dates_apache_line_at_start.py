"""2677. In a container, an access line of Apache with `request_time=%T` passes for one that nginx has buffered. It is
dated at the request's start, so a short window lacks the timeouts that have just been logged.

In the control, the field's name is `duration_s`.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10
TIMEOUT_SECONDS = 300


def check_behavior(is_control):
    lines, start = [], get_start_time(30)
    name = "duration_s" if is_control else "request_time"
    for number in range(REQUEST_COUNT):
        end = add_seconds(start, number + 0.2)
        lines.append(
            f"{format_milliseconds(end, zone='123456Z')} stdout F 192.0.2.7 - - "
            f'[{add_seconds(end, -TIMEOUT_SECONDS):%d/%b/%Y:%H:%M:%S} +0000] "POST /orders HTTP/1.1" 504 247 "-" '
            f'"curl/7.88.1" {name}={TIMEOUT_SECONDS}'
        )
    with Cluster({"web/httpd.log": lines}) as cluster:
        result = cluster.run_query("search", "status:504", "--since", "4m")
    return result.count == REQUEST_COUNT, f"`status:504 --since 4m` finds {result}, expected {REQUEST_COUNT}"


if __name__ == "__main__":
    run_script(check_behavior)
