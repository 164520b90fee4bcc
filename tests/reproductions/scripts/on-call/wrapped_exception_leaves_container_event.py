"""1944. In a container, Logback's `Wrapped by:` (`%rEx`) starts a new event, without a level or a trace.

The control has the same lines in a plain file.
"""

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

FAILURE_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(FAILURE_COUNT):
        time = add_seconds(start, number)
        record = [
            (
                f"{format_milliseconds(time)} ERROR [main] com.belmora.shop.Shop [trace_id={create_hex_id(32)}] - "
                f"checkout failed"
            ),
            "java.net.ConnectException: Connection refused",
            "\tat java.base/sun.nio.ch.Net.connect0(Native Method)",
            "\t... 1 common frames omitted",
            "Wrapped by: com.belmora.shop.PaymentException: payment down",
            "\tat com.belmora.shop.Shop.service(Shop.java:29)",
        ]
        lines += (
            record
            if is_control
            else [f"{time:%Y-%m-%dT%H:%M:%S}.0001{index:05}Z stdout F {line}" for index, line in enumerate(record)]
        )
    with Cluster({"shop/checkout.log": lines}) as cluster:
        errors = cluster.run_query("search", "level:error PaymentException")
        traces = cluster.run_query("traces", "{PaymentException}")
    is_right = all(result.count == FAILURE_COUNT or not result.is_complete for result in (errors, traces))
    return (
        is_right,
        f"`level:error PaymentException` finds {errors}, and `{{PaymentException}}` {traces}, expected {FAILURE_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
