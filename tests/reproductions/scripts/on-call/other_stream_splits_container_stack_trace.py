"""1954. A container's stack trace is split, without a gap, if over 16 lines of the other stream lie inside it.

containerd copies stdout and stderr concurrently, so this follows from `log.error(…, e); e.printStackTrace()`. The
control's have 10 frames.
"""

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

FAILURE_COUNT = 10


def check_behavior(is_control):
    frames = ["\tat com.belmora.shop.Shop.service(Shop.java:29)"] * (10 if is_control else 40)
    stack_trace = [
        "java.lang.IllegalStateException: payment down",
        *frames,
        "Caused by: java.net.ConnectException: refused",
        "\t... 9 more",
    ]
    lines, start = [], get_start_time()
    for number in range(FAILURE_COUNT):
        time = add_seconds(start, 2 * number)
        record = [
            f"{format_milliseconds(time)} ERROR c.b.Shop - checkout failed trace_id={create_hex_id(32)}",
            *stack_trace,
        ]
        outputs = [("stdout", record[:5]), ("stderr", stack_trace), ("stdout", record[5:])]
        entries = [f"{stream} F {line}" for stream, output in outputs for line in output]
        lines += [f"{time:%Y-%m-%dT%H:%M:%S}.{index:06}123Z {entry}" for index, entry in enumerate(entries)]
    with Cluster({"shop/checkout.log": lines}) as cluster:
        errors = cluster.run_query("search", "failed ConnectException")
        traces = cluster.run_query("traces", "{ConnectException}")
    is_right = all(result.count == FAILURE_COUNT or not result.is_complete for result in (errors, traces))
    return (
        is_right,
        f"`failed ConnectException` finds {errors}, and `{{ConnectException}}` {traces}, expected {FAILURE_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
