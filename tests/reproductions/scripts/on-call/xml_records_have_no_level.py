"""1951. The XML records of java.util.logging's `FileHandler` have no level, and nothing says that the format is
unknown.

The control has the records of `SimpleFormatter`.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

FAILURE_COUNT = 10


def check_behavior(is_control):
    start = get_start_time()
    lines = (
        []
        if is_control
        else ['<?xml version="1.0" encoding="UTF-8" standalone="no"?>', '<!DOCTYPE log SYSTEM "logger.dtd">', "<log>"]
    )
    for number in range(FAILURE_COUNT):
        time = add_seconds(start, number + 0.25)
        if is_control:
            lines += [f"{time:%b %d, %Y %I:%M:%S %p} com.belmora.shop.Shop service", "SEVERE: checkout failed"]
        else:
            lines += [
                "<record>",
                f"  <date>{time:%Y-%m-%dT%H:%M:%S.%f}Z</date>",
                f"  <millis>{round(time.timestamp() * 1000)}</millis>",
                "  <nanos>0</nanos>",
                f"  <sequence>{number}</sequence>",
                "  <logger>com.belmora.shop.Shop</logger>",
                "  <level>SEVERE</level>",
                "  <thread>1</thread>",
                "  <message>checkout failed</message>",
                "</record>",
            ]
    with Cluster({"shop/java0.log": lines}) as cluster:
        result = cluster.run_query("search", "level:error")
    return (
        result.count == FAILURE_COUNT or not result.is_complete,
        f"`level:error` finds {result}, expected {FAILURE_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
