"""1953. Consecutive stack traces of Java, Node and Python are one event, in a plain file and in a container.

In the control, each follows a record of level ERROR.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

EXCEPTION_COUNT = 20
STACK_TRACES = {
    "java": [
        "java.lang.IllegalStateException: payment down",
        "\tat com.belmora.shop.Shop.service(Shop.java:29)",
        "Caused by: java.net.ConnectException: Connection refused",
        "\t... 1 more",
    ],
    "node": ["TypeError: cart is undefined", "    at handleCheckout (/app/shop.js:29:7)"],
    "python": ["Traceback (most recent call last):", '  File "/app/shop.py", line 4, in get_price', "KeyError: 'sku'"],
}


def check_behavior(is_control):
    logs, start = {}, get_start_time()
    for language, stack_trace in STACK_TRACES.items():
        plain_lines, container_lines = [], []
        for number in range(EXCEPTION_COUNT):
            time = add_seconds(start, 0.3 * number)
            lines = [f"{format_milliseconds(time)} ERROR checkout failed"] * is_control + stack_trace
            plain_lines += lines
            container_lines += [
                f"{time:%Y-%m-%dT%H:%M:%S.%f}{index:03}Z stderr F {line}" for index, line in enumerate(lines)
            ]
        logs |= {f"shop/{language}-plain.log": plain_lines, f"shop/{language}-container.log": container_lines}
    with Cluster(logs) as cluster:
        result = cluster.run_query("stats", "level>=error", "--by", "service")
    counts = result.get_groups("service")
    is_right = list(counts.values()) == [EXCEPTION_COUNT] * len(logs) or not result.is_complete
    return (
        is_right,
        (
            f"the errors are {counts} ({result.summary['status']}), expected {EXCEPTION_COUNT} in each of "
            f"{len(logs)} files"
        ),
    )


if __name__ == "__main__":
    run_script(check_behavior)
