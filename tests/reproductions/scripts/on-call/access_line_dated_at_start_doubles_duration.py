"""1734. Apache dates a line at the request's start. Its duration is taken to end there, so a request of 3 s lasts 6 s.

The control dates the same line at the request's end, as nginx does.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    logs, start = {"web/access.log": [], "app/orders.log": []}, get_start_time()
    for number in range(REQUEST_COUNT):
        request_id, arrival = create_uuid(), add_seconds(start, number * 10 + 0.9)
        for offset, message in [(0.001, "order started"), (3.001, "order completed")]:
            logs["app/orders.log"].append(
                f"{format_milliseconds(add_seconds(arrival, offset))} INFO {message} request_id={request_id}"
            )
        time = add_seconds(arrival, 3.002 if is_control else 0)
        logs["web/access.log"].append(
            f'192.0.2.7 - - [{time:%d/%b/%Y:%H:%M:%S} +0000] "GET /orders HTTP/1.1" 200 111 "-" '
            f'"curl/7.88.1" request_id={request_id} duration_us=3002000'
        )
    with Cluster(logs) as cluster:
        result = cluster.run_query("traces", '{"order started"}', "--value", "duration")
        slow = cluster.run_query("traces", '{"order started"} and duration>4s')
    longest = result.records[0]["value"]["max"]
    is_duration_right = abs(longest - 3002) < 1 if is_control else 3000 <= longest < 4100 or not result.is_complete
    return is_duration_right and slow.certain_count == 0, (
        f"`--value duration` has a maximum of {longest} ms ({result.summary['status']}) for requests of 3,002 ms; "
        f"`duration>4s` finds {slow}"
    )


if __name__ == "__main__":
    run_script(check_behavior)
