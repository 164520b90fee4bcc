"""2322. After Python's `logger.error(traceback.format_exc())`, the logger's next ERROR record of up to 60 s later is
part of that event. It is not counted, and a window around its own timestamp lacks it.

In the control, the traceback follows a message, as with `logger.exception`.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

CYCLE_COUNT = 5
TRACEBACK = "Traceback (most recent call last):"


def format_record(time, level, message):
    return f"{format_milliseconds(time, ' ', '').replace('.', ',')} [{level}] {message}"


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(CYCLE_COUNT):
        time = add_seconds(start, 100 * number + 0.011)
        lines += [
            format_record(time, "INFO", "polling the queue"),
            format_record(add_seconds(time, 5), "ERROR", f"poll failed\n{TRACEBACK}" if is_control else TRACEBACK),
            '  File "/srv/shop/orders.py", line 6, in charge',
            "    return prices[sku]",
            "KeyError: 'sku'",
            "",
            format_record(add_seconds(time, 50), "ERROR", f"payment declined order={number}"),
        ]
    since, until = (format_milliseconds(add_seconds(start, seconds)) for seconds in (40, 60))
    with Cluster({"web/shop.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        declined = cluster.run_query("search", "declined", "--since", since, "--until", until)
    return (
        errors.count == 2 * CYCLE_COUNT and declined.count == 1,
        f"`level:error` finds {errors}, expected {2 * CYCLE_COUNT}; `declined` in 20 s finds {declined}, expected 1",
    )


if __name__ == "__main__":
    run_script(check_behavior)
