"""1393. Two handlers that each read the clock write every record to `app1.log` and `app2.log`, and one retry is a
`certain` `times 2`.

In the control, the files are of two workers with different requests, and half of the retried requests are retried again
on the other after 100 ms.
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
    start, events = get_past_second(40 * MINUTE), []
    for number in range(REQUEST_COUNT):
        worker = number // 3 % 2
        records = [(0, worker, "INFO", "request received"), (400, worker, "INFO", "request completed")]
        if number % RETRY_INTERVAL == 0:
            records += [
                (100, worker, "WARN", "retrying"),
                *[(200, 1 - worker, "WARN", "retrying")] * (is_control and number % (2 * RETRY_INTERVAL) == 0),
            ]
        for milliseconds, file_index, level, message in records:
            for index, delay_ms in [(file_index, 0)] if is_control else [(0, 0), (1, 1 + number % 3)]:
                event_time = start + number * 2 * SECOND + (milliseconds + delay_ms) * MILLISECOND
                events.append(
                    (
                        event_time,
                        f"app{index + 1}.log",
                        f"{format_time(event_time)} {level} {message} trace_id={format_trace_id(number)}",
                    )
                )
    with Cluster(["payment-1"], {"payment-1": '[{ paths = ["LOGS/*.log"], service = "payment" }]'}) as cluster:
        for _, file_name, line in sorted(events):
            cluster.append_lines("payment-1", [line], file_name)
        cluster.start_agents()
        result = cluster.run_query("traces", "{retrying} times 2", "--limit", "5")
    expected_count = REQUEST_COUNT // (2 * RETRY_INTERVAL) * is_control
    return is_acceptable(
        result, result.count["certain"] == expected_count, is_control
    ), f"{expected_count} requests were retried twice; `times 2` gives {result.describe_count()}"


run_main(check_behaviour)
