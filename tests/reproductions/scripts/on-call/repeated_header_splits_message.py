"""1945. RabbitMQ repeats its header, with the same microsecond and process, on each line of a record. Each line is an
event.

The control has the header only on the first line.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

FAILURE_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(FAILURE_COUNT):
        process = f"<0.{730 + number}.0>"
        header = f"{add_seconds(start, number + 0.994503):%Y-%m-%d %H:%M:%S.%f}+00:00 [error] {process} "
        lines += [
            f"{header}Error on AMQP connection {process} (192.0.2.7:35752 -> 192.0.2.9:5672, state: starting):",
            ("" if is_control else header) + "PLAIN login refused: user 'billing' - invalid credentials",
        ]
    with Cluster({"broker/rabbit.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        refusals = cluster.run_query("search", '"login refused" 192.0.2.7')
    is_right = all(result.count == FAILURE_COUNT or not result.is_complete for result in (errors, refusals))
    return (
        is_right,
        f"`level:error` finds {errors}, and the refusals of one client are {refusals}, expected {FAILURE_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
