"""1735. `{retrying} times 2 then {status:502}` finds nothing if the proxy dates its line at the request's start.

HAProxy (to stdout) and Envoy do, and the timeline and the first error already count such a line at its end.
The control puts a syslog header with the request's end before HAProxy's line.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    logs, start = {"lb/haproxy.log": [], "app/payment.log": []}, get_start_time()
    for number in range(REQUEST_COUNT):
        request_id, arrival = create_uuid(), add_seconds(start, number * 10)
        for offset in (1, 2):
            logs["app/payment.log"].append(
                f"{format_milliseconds(add_seconds(arrival, offset))} WARN retrying request_id={request_id}"
            )
        header = (
            f"{format_milliseconds(add_seconds(arrival, 3), zone='+00:00')} lb haproxy[2847]: " if is_control else ""
        )
        logs["lb/haproxy.log"].append(
            f"{header}192.0.2.7:41708 [{arrival:%d/%b/%Y:%H:%M:%S}.000] web app/app-1 0/0/0/3000/3000 502 145 "
            f'- - ---- 1/1/0/0/0 0/0 "POST /checkout HTTP/1.1" {request_id}'
        )
    with Cluster(logs) as cluster:
        forward = cluster.run_query("traces", "({retrying} times 2 within 2s) then {status:502}")
        backward = cluster.run_query("traces", "{status:502} then {retrying}")
    is_right = (forward.count == REQUEST_COUNT or not forward.is_complete) and (
        backward.certain_count == 0 or not backward.is_complete
    )
    return is_right, (
        f"retries then 502 finds {forward}, expected {REQUEST_COUNT}, with the notices {forward.notices}; 502 "
        f"then a retry finds {backward}"
    )


if __name__ == "__main__":
    run_script(check_behavior)
