"""1741. A Basic authentication user of 32 hex digits, such as an API key, is the line's trace ID, and merges a
customer's requests.

The lines have ingress-nginx's default format, whose last column is the request ID. The control's user is a name.
"""

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 20


def check_behavior(is_control):
    """Even requests retry twice and succeed, and odd ones fail without a retry."""
    logs, start = {"ingress/access.log": [], "app/payment.log": []}, get_start_time()
    user = "ann" if is_control else create_hex_id(32)
    for number in range(REQUEST_COUNT):
        request_id, status = create_hex_id(32), 502 if number % 2 else 200
        for offset in (0.1, 0.2):
            message = "WARN retrying" if status == 200 else "INFO charging"
            logs["app/payment.log"].append(
                f"{format_milliseconds(add_seconds(start, number * 5 + offset))} {message} request_id={request_id}"
            )
        logs["ingress/access.log"].append(
            f'192.0.2.7 - {user} [{add_seconds(start, number * 5 + 1):%d/%b/%Y:%H:%M:%S} +0000] "POST /charge '
            f'HTTP/1.1" {status} 12 "-" '
            f'"curl/7.88.1" 146 1.000 [default-web-80] [] 10.0.0.2:80 12 1.000 {status} {request_id}'
        )
    with Cluster(logs) as cluster:
        failures = cluster.run_query("traces", "{status:502}")
        pattern = cluster.run_query("traces", "({retrying} times 2 within 2s) then {status:502}")
    is_right = failures.count == REQUEST_COUNT // 2 and pattern.count == 0
    return (
        is_right,
        f"failed requests: {failures}, expected {REQUEST_COUNT // 2}; retries then 502: {pattern}, expected 0",
    )


if __name__ == "__main__":
    run_script(check_behavior)
