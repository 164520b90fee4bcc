"""2666. In a container, an error from Python's `ProcessPoolExecutor` or `multiprocessing.Pool` counts twice. Its output
has the worker's traceback after `_RemoteTraceback:`, between two lines of three quotes.

In the control, the same lines are in a plain file.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10
TRACEBACK = [
    "concurrent.futures.process._RemoteTraceback: ",
    '"""',
    "Traceback (most recent call last):",
    '  File "/usr/lib/python3.11/concurrent/futures/process.py", line 261, in _process_worker',
    "    r = call_item.fn(*call_item.args, **call_item.kwargs)",
    "KeyError: 'sku'",
    '"""',
    "",
    "The above exception was the direct cause of the following exception:",
    "",
    "Traceback (most recent call last):",
    '  File "/srv/shop/orders.py", line 6, in charge',
    "    return pool.submit(get_price, sku).result()",
    "KeyError: 'sku'",
]


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(ERROR_COUNT):
        time = add_seconds(start, 10 * number + 0.011)
        record = f"[{format_milliseconds(time, ' ', '')}] ERROR in app: Exception on /orders request_id={create_uuid()}"
        prefix = "" if is_control else f"{format_milliseconds(time, zone='123456Z')} stderr F "
        lines += [prefix + line for line in [record, *TRACEBACK]]
    with Cluster({"web/shop.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{KeyError}")
    return (
        errors.count == traces.count == ERROR_COUNT,
        f"`level:error` finds {errors}, and `traces {{KeyError}}` {traces}; expected {ERROR_COUNT} each",
    )


if __name__ == "__main__":
    run_script(check_behavior)
