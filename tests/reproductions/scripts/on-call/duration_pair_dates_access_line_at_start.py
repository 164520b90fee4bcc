"""2323. An access line of gunicorn or Tomcat is dated at the request's end. With a pair `duration_ms=`, it is taken for
Envoy's, which is dated at the start, so a request of 2 s is `certain` to have lasted over 3 s.

The control has `duration_us=`.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    access_lines, shop_lines, start = [], [], get_start_time()
    duration = "duration_us=2000000" if is_control else "duration_ms=2000"
    for number in range(REQUEST_COUNT):
        time, request_id = add_seconds(start, 20.09 * number), create_uuid()
        access_lines.append(
            f'192.0.2.7 - - [{add_seconds(time, 2):%d/%b/%Y:%H:%M:%S} +0000] "GET /cart HTTP/1.1" 200 12 "-" '
            f'"curl/7.88.1" {duration} request_id={request_id}'
        )
        for delay, message in [(0.003, "cart requested"), (1.996, "cart rendered")]:
            shop_lines.append(f"{format_milliseconds(add_seconds(time, delay))} INFO {message} request_id={request_id}")
    with Cluster({"web/access.log": access_lines, "web/shop.log": shop_lines}) as cluster:
        slow = cluster.run_query("traces", "{requested} and duration>2.9s")
        fast = cluster.run_query("traces", "{requested} and duration<2.9s")
    return (
        slow.certain_count == 0 and fast.count == REQUEST_COUNT,
        f"`duration>2.9s` finds {slow}, expected 0; `duration<2.9s` finds {fast}, expected {REQUEST_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior, allowed_control_marks=["possible"])
