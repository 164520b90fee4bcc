"""2321. Python's `logger.error(traceback.format_exc())` joins the INFO record that precedes it by up to 1 s, so the
error has the level `info` and another request's ID.

In the control, the INFO record is 2 s older.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10


def format_record(time, level, message):
    """The format `%(asctime)s - %(name)s - %(levelname)s - %(message)s` of Python's logging tutorial."""
    return f"{format_milliseconds(time, ' ', '').replace('.', ',')} - shop - {level} - {message}"


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(ERROR_COUNT):
        time = add_seconds(start, 10 * number + 0.011)
        lines += [
            format_record(time, "INFO", f"order shipped request_id={create_uuid()}"),
            format_record(add_seconds(time, 2 if is_control else 0.4), "ERROR", "Traceback (most recent call last):"),
            '  File "/srv/shop/orders.py", line 6, in charge',
            "    return prices[sku]",
            "KeyError: 'sku'",
            "",
        ]
    with Cluster({"web/shop.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{KeyError}")
    return (
        errors.count == ERROR_COUNT and traces.count == 0,
        f"`level:error` finds {errors}, expected {ERROR_COUNT}; `traces {{KeyError}}` finds {traces}, expected 0",
    )


if __name__ == "__main__":
    run_script(check_behavior)
