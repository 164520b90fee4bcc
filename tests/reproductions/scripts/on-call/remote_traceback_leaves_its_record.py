"""2324. oslo.messaging puts the callee's traceback into the message of an exception. That traceback starts an event, so
each error counts twice, and the root cause is in no trace.

In the control, the exception's first line ends in a colon.
"""

from log_cluster import Cluster, add_seconds, create_uuid, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    traceback_lines = [
        "Traceback (most recent call last):",
        '  File "/usr/lib/python3/dist-packages/oslo_messaging/_drivers/amqpdriver.py", line 681, in _send',
        "    raise result",
        "nova.exception_Remote.NoValidHost_Remote: No valid host was found" + (":" if is_control else "."),
        "Traceback (most recent call last):",
        "",
        '  File "/usr/lib/python3/dist-packages/nova/scheduler/manager.py", line 199, in select_destinations',
        '    raise exception.NoValidHost(reason="")',
        "",
        "nova.exception.NoValidHost: No valid host was found.",
        "",
    ]
    for number in range(ERROR_COUNT):
        header = f"{format_milliseconds(add_seconds(start, 10 * number + 0.011), ' ', '')} 2931 ERROR nova.conductor"
        lines.append(f"{header} [req-{create_uuid()} - - - - -] Failed to schedule instances")
        lines += [f"{header} {line}" for line in traceback_lines]
    with Cluster({"controller/nova-conductor.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        traces = cluster.run_query("traces", "{select_destinations}")
    return (
        errors.count == traces.count == ERROR_COUNT,
        f"`level:error` finds {errors}, and `traces {{select_destinations}}` {traces}; expected {ERROR_COUNT} each",
    )


if __name__ == "__main__":
    run_script(check_behavior)
