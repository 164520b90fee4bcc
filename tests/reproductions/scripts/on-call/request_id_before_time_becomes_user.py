"""2663. An access log with nginx's `$request_id` before `[$time_local]` loses the ID, which becomes part of `user`.

The format is `$remote_addr - $request_id - $remote_user [$time_local] …`. With `--no-user`, it is
`$remote_addr - $request_id [$time_local] …`. In the control, the ID is the last column.
"""

import sys

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    access_lines, application_lines, start = [], [], get_start_time()
    for number in range(REQUEST_COUNT):
        time, request_id = add_seconds(start, 10 * number), create_hex_id(32)
        user = "alice" if number % 2 else "-"
        request = f'[{time:%d/%b/%Y:%H:%M:%S} +0000] "POST /orders HTTP/1.1" 502 157 "-" "curl/7.88.1"'
        if is_control:
            access_lines.append(f"192.0.2.7 - {user} {request} {request_id}")
        elif "--no-user" in sys.argv:
            access_lines.append(f"192.0.2.7 - {request_id} {request}")
        else:
            access_lines.append(f"192.0.2.7 - {request_id} - {user} {request}")
        application_lines.append(f"{format_milliseconds(time)} ERROR charge failed request_id={request_id}")
    with Cluster({"web/nginx.log": access_lines, "web/shop.log": application_lines}) as cluster:
        joined = cluster.run_query("traces", "{status:502} and {level:error}")
        absent = cluster.run_query("traces", "{level:error} and not {status:502}")
    return (
        joined.count == REQUEST_COUNT and absent.count == 0,
        f"{joined} errors have their access line, expected {REQUEST_COUNT}; {absent} have none, expected 0",
    )


if __name__ == "__main__":
    run_script(check_behavior)
