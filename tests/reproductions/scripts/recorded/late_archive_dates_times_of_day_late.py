"""1259. An archive with only times of day, which was compressed days after its last line while no agent ran, is dated
days late.

Its last line is at 17:59, three days ago, and its modification time is 08:00 yesterday. In the control, it is
compressed 1 s after its last line.
"""

import gzip

from recorded_cluster import (
    DAY,
    HOUR,
    MINUTE,
    SECOND,
    Cluster,
    format_time,
    format_window,
    get_current_time,
    is_acceptable,
    run_main,
    set_modification_time,
)

LINE_COUNT = 540


def format_lines(start, count, message):
    return [
        f"{format_time(start + minute * MINUTE)[11:23]} [main] INFO com.shop.Worker - {message} {minute}"
        for minute in range(count)
    ]


def check_behaviour(is_control):
    today = get_current_time() // DAY * DAY
    start, reopen_time = today - 3 * DAY + 9 * HOUR, today - DAY + 8 * HOUR
    with Cluster(["worker-1"]) as cluster:
        with gzip.GzipFile(cluster.get_log_path("worker-1", "worker.1.log.gz"), "wb", mtime=0) as file:
            file.write("".join(line + "\n" for line in format_lines(start, LINE_COUNT, "shipped order")).encode())
        set_modification_time(
            cluster.get_log_path("worker-1", "worker.1.log.gz"),
            start + (LINE_COUNT - 1) * MINUTE + SECOND if is_control else reopen_time,
        )
        cluster.append_lines("worker-1", format_lines(reopen_time, 60, "polled queue"), "worker.log")
        set_modification_time(cluster.get_log_path("worker-1", "worker.log"), reopen_time + 59 * MINUTE)
        cluster.start_agents()
        true_day, next_day = (
            cluster.run_query(
                "search", "shipped", "--limit", "5", *format_window(today - days * DAY, today - (days - 1) * DAY)
            )
            for days in (3, 2)
        )
    return is_acceptable(true_day, true_day.count["total"] == LINE_COUNT, is_control) and is_acceptable(
        next_day, next_day.count["total"] == 0, is_control
    ), (
        f"{LINE_COUNT} lines were written three days ago; that day has {true_day.describe_count()}, and the "
        f"next {next_day.describe_count()}"
    )


run_main(check_behaviour)
