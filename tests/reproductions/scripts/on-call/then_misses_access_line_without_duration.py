"""2241. Apache dates a line at the request's start. Without a duration, the line has the bytes of one of nginx.

The control adds `duration_us=%D`.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    request_id, arrival = create_uuid(), get_start_time()
    duration = " duration_us=3000000" if is_control else ""
    logs = {
        "app/payment.log": [f"{format_milliseconds(add_seconds(arrival, 2))} WARN retrying request_id={request_id}"],
        "web/access.log": [
            (
                f'192.0.2.7 - - [{arrival:%d/%b/%Y:%H:%M:%S} +0000] "GET /orders HTTP/1.1" 502 111 "-" '
                f'"curl/7.88.1" request_id={request_id}{duration}'
            )
        ],
    }
    with Cluster(logs) as cluster:
        result = cluster.run_query("traces", "{retrying} then {status:502}")
    return result.count == 1 or not result.is_complete, f"a retry then 502 finds {result}, expected 1"


if __name__ == "__main__":
    run_script(check_behavior, allowed_control_marks=["possible"])
