"""2667. In a container, a chained exception in loguru's default format is split at its marked frame, `> File …`. The
raised exception is then in an event with the level `trace`, and in no trace.

In the control, the same lines are in a plain file.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10
TRACEBACK = """Traceback (most recent call last):

  File "/srv/shop/orders.py", line 6, in charge
    return prices[sku]
           └ {}

KeyError: 'sku'


The above exception was the direct cause of the following exception:


Traceback (most recent call last):

> File "/srv/shop/main.py", line 9, in handle
    charge(sku)
    └ <function charge at 0x7f629d360018>

  File "/srv/shop/orders.py", line 8, in charge
    raise RuntimeError("charge failed") from error

RuntimeError: charge failed"""


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(ERROR_COUNT):
        time = add_seconds(start, 10 * number + 0.011)
        record = f"{format_milliseconds(time, ' ', '')} | ERROR    | main:handle:11 - failed request_id={create_uuid()}"
        prefix = "" if is_control else f"{format_milliseconds(time, zone='123456Z')} stderr F "
        lines += [prefix + line for line in [record, *TRACEBACK.splitlines()]]
    with Cluster({"web/shop.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error RuntimeError")
        traces = cluster.run_query("traces", "{RuntimeError}")
    return (
        errors.count == traces.count == ERROR_COUNT,
        f"`level:error RuntimeError` finds {errors}, and `traces {{RuntimeError}}` {traces}; expected {ERROR_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
