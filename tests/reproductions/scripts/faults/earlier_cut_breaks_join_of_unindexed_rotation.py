"""Bug 2878: a log that lost its end hours before its rotation counts as a hole at that rotation, until it is scanned.

A crash cuts the last lines of `app.log`. The service writes on for hours, and a rotation then cuts a stack trace. With
`index.enabled = false`, the first search after the agent's restart does not join it, and counts 0 as `complete`.

The control does not cut the log.
"""

import os
import signal

from fault_cluster import Cluster, describe_summary, format_time, get_micros, run_reproduction

HOUR = 3600 * 10**6
STACK_TRACE = ["java.lang.IllegalStateException: no stock\n", "\tat com.shop.Cart.add(Cart.java:17)\n"]
CAUSE = ["Caused by: java.sql.SQLException: deadlock\n", "\tat com.shop.Store.save(Store.java:42)\n"]


def reproduce(is_control):
    start = get_micros() - 48 * HOUR
    lines = [f"{format_time(start + index * HOUR // 100)} INFO order {index} accepted\n" for index in range(4800)]
    error_line = f"{format_time(start + 24 * HOUR - 1)} ERROR checkout failed\n"
    window = ["--since", format_time(start + 23 * HOUR), "--until", format_time(start + 47 * HOUR)]
    with Cluster(["shop"], defaults="index.enabled = false") as cluster:
        path = f"{cluster.get_log_directory('shop')}/app.log"

        def append_lines(content, last_hour):
            cluster.append_lines("shop", content)
            os.utime(path, ns=((start + last_hour * HOUR) * 1000,) * 2)
            cluster.run_query("stats", "--since", "all")

        cluster.start_agents()
        append_lines(lines[:1000], 10)
        if not is_control:
            os.truncate(path, len("".join(lines[:990])))
        append_lines([], 10)
        append_lines([*lines[1000:2400], error_line, *STACK_TRACE], 24)
        os.rename(path, f"{path}.1")
        append_lines([*CAUSE, *lines[2400:]], 48)
        if len(cluster.run_query("search", "checkout deadlock", *window)[1]) != 2:
            raise RuntimeError("the stack trace is not joined before the restart")
        cluster.stop_agent("shop", signal.SIGTERM)
        cluster.start_agents()
        summaries = [cluster.run_query("search", "checkout deadlock", *window)[1][-1] for _ in range(2)]
    is_correct = all(summary["count"]["total"] == 1 for summary in summaries)
    return is_correct, "1 event, twice", "; ".join(map(describe_summary, summaries))


run_reproduction(reproduce)
