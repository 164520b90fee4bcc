"""Bug 2876: after ordinary retention, a stack trace that a rotation has cut is no longer joined.

The first line of `app.log.1` was logged after a boot, before the clock was set. Retention then removes the oldest file,
`app.log.2`. Its start is after that line's time, so it counts as a hole between `app.log.1` and `app.log`. A search
for the event and its cause finds nothing as `complete`, and context lines end at the rotation with a `deleted` gap.

The control gives that first line the right time.
"""

import os

from fault_cluster import Cluster, describe_summary, format_time, get_micros, run_reproduction, wait_until

HOUR = 3600 * 10**6
STACK_TRACE = ["java.lang.IllegalStateException: no stock\n", "\tat com.shop.Cart.add(Cart.java:17)\n"]
CAUSE = ["Caused by: java.sql.SQLException: deadlock\n", "\tat com.shop.Store.save(Store.java:42)\n"]


def reproduce(is_control):
    start = get_micros() - 72 * HOUR
    lines = [f"{format_time(start + hour * HOUR)} INFO order {hour} accepted\n" for hour in range(72)]
    boot_line = f"{format_time(start + (23 if is_control else -240) * HOUR + 1)} INFO service started\n"
    error_line = f"{format_time(start + 48 * HOUR - 1)} ERROR checkout failed\n"
    files = [
        ("app.log.2", 23, lines[:24]),
        ("app.log.1", 48, [boot_line, *lines[24:48], error_line, *STACK_TRACE]),
        ("app.log", 71, [*CAUSE, *lines[48:]]),
    ]
    window = ["--since", format_time(start + 47 * HOUR), "--until", format_time(start + 71 * HOUR)]
    with Cluster(["shop"]) as cluster:
        directory = cluster.get_log_directory("shop")
        for name, last_hour, content in files:
            cluster.append_lines("shop", content, name)
            os.utime(f"{directory}/{name}", ns=((start + last_hour * HOUR) * 1000,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if len(cluster.run_query("search", "checkout deadlock", *window)[1]) != 2:
            raise RuntimeError("the stack trace is not joined before the retention")
        os.remove(f"{directory}/app.log.2")
        wait_until(
            lambda: cluster.run_query("search", '"order 0 accepted"', "--since", "all")[1][-1]["count"]["total"] == 0,
            "the agent has listed the deletion",
        )
        *events, summary = cluster.run_query("search", "checkout deadlock", *window)[1]
        *neighbours, context_summary = cluster.run_query("search", '"order 49 accepted"', "-C", "3", *window)[1]
    return (
        (len(events), len(neighbours), context_summary["status"]) == (1, 7, "complete"),
        "1 event, and 7 lines with context as `complete`",
        f"{describe_summary(summary)}; {len(neighbours)} lines with context as `{context_summary['status']}`",
    )


run_reproduction(reproduce)
