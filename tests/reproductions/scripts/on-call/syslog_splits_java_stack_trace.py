"""1948. In syslog, a Java stack trace ends at a message's second line or at `Suppressed:`. Its cause is then in no
error or trace.

The control's exceptions have neither.
"""

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

FAILURE_COUNT = 10


def list_record_lines(time, has_detail, has_suppressed):
    return [
        (
            f"{format_milliseconds(time)} ERROR [main] com.belmora.shop.Shop - checkout failed "
            f"trace_id={create_hex_id(32)}"
        ),
        "java.lang.IllegalStateException: could not execute statement [ERROR: duplicate key",
        *["  Detail: Key (id)=(5) already exists.] [insert into orders]"] * has_detail,
        "#011at com.belmora.shop.Shop.service(Shop.java:29) ~[classes/:?]",
        *[
            "#011Suppressed: java.io.IOException: close",
            "#011#011at com.belmora.shop.Shop.close(Shop.java:41) ~[classes/:?]",
        ]
        * has_suppressed,
        "Caused by: java.net.ConnectException: Connection refused",
        "#011... 1 common frames omitted",
    ]


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(FAILURE_COUNT):
        time = add_seconds(start, number + 0.25)
        record = list_record_lines(time, not is_control and number % 2 == 0, not is_control and number % 2 == 1)
        lines += [
            f"{add_seconds(time, index * 4e-6):%Y-%m-%dT%H:%M:%S.%f}+00:00 shop checkout[4712]: {line}"
            for index, line in enumerate(record)
        ]
    with Cluster({"shop/syslog": lines}) as cluster:
        errors = cluster.run_query("search", "level:error ConnectException")
        traces = cluster.run_query("traces", "{ConnectException}")
    is_right = all(result.count == FAILURE_COUNT or not result.is_complete for result in (errors, traces))
    return (
        is_right,
        f"`level:error ConnectException` finds {errors}, and `{{ConnectException}}` {traces}, expected {FAILURE_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
