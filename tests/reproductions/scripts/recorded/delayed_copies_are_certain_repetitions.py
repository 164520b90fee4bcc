"""987. Every record of `payment.log` is also in `syslog.log`, which a delayed daemon dates 0.6 to 1.5 s later,
and one retry is a `certain` `times 2`.

In the control, `syslog.log` has the lines of a background process of the service, with traces of its own. It retries
half of the retried requests again after that delay.
"""

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    format_time,
    format_trace_id,
    get_past_second,
    is_acceptable,
    run_main,
)

REQUEST_COUNT, RETRY_INTERVAL = 1000, 20


def check_behaviour(is_control):
    start, file_lines, syslog_lines = get_past_second(40 * MINUTE), [], []
    for number in range(REQUEST_COUNT):
        request_time, delay = start + number * 2 * SECOND, (600 + number * 37 % 900) * MILLISECOND
        for milliseconds, message in [
            (0, "INFO request received"),
            *[(100, "WARN retrying")] * (number % RETRY_INTERVAL == 0),
            (400, "INFO request completed"),
        ]:
            event_time, suffix = request_time + milliseconds * MILLISECOND, f"trace_id={format_trace_id(number)}"
            file_lines.append(f"{format_time(event_time)} {message} {suffix}")
            if is_control and not ("retrying" in message and number % (2 * RETRY_INTERVAL) == 0):
                message, suffix = "INFO settlement stored", f"trace_id={format_trace_id(REQUEST_COUNT + number)}"
            syslog_lines.append(f"{format_time(event_time + delay)} payment-1 payment[812]: {message} {suffix}")
    with Cluster(["payment-1"]) as cluster:
        cluster.append_lines("payment-1", file_lines, "payment.log")
        cluster.append_lines("payment-1", sorted(syslog_lines), "syslog.log")
        cluster.start_agents()
        result = cluster.run_query("traces", "{retrying} times 2", "--limit", "5")
    expected_count = REQUEST_COUNT // (2 * RETRY_INTERVAL) * is_control
    return is_acceptable(
        result, result.count["certain"] == expected_count, is_control
    ), f"{expected_count} requests were retried twice; `times 2` gives {result.describe_count()}"


run_main(check_behaviour)
