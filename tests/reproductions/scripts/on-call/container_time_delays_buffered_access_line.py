"""1941. Envoy flushes its access log every 10 s. In a container, the flush dates the line, so fast requests last
seconds.

The control's runtime receives each line at the end of its request.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    gateway_lines, checkout_lines, start = [], [], get_start_time()
    for number in range(REQUEST_COUNT):
        time, request_id = add_seconds(start, number / 2), create_uuid()
        flush_time = add_seconds(time, 0.02) if is_control else add_seconds(start, 10)
        gateway_lines.append(
            f'{flush_time:%Y-%m-%dT%H:%M:%S.%f}{number:03}Z stdout F [{format_milliseconds(time)}] "POST '
            f'/checkout HTTP/1.1" 502 - 3 722 20 19 '
            f'"-" "curl/7.88.1" "{request_id}" "shop.test" "192.0.2.7:8081"'
        )
        for delay, level, message in [(0.003, "INFO", "checkout started"), (0.017, "ERROR", "checkout failed")]:
            checkout_lines.append(
                f"{format_milliseconds(add_seconds(time, delay))} {level} {message} request_id={request_id}"
            )
    with Cluster({"edge/gateway.log": gateway_lines, "shop/checkout.log": checkout_lines}) as cluster:
        slow = cluster.run_query("traces", "{started} and duration>3s")
        chain = cluster.run_query("traces", "{level:error} then {status:502} within 2s")
    is_right = (slow.certain_count == 0 or not slow.is_complete) and (
        chain.count == REQUEST_COUNT or not chain.is_complete
    )
    return (
        is_right,
        f"`duration>3s` finds {slow}, expected 0; `error then 502 within 2s` finds {chain}, expected {REQUEST_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior, allowed_control_marks=["possible"])
