"""1942. Each `printStackTrace()` in catalina.out continues Tomcat's INFO line of up to 52 minutes before, and has its
time.

The agent sees each stack trace arrive, 4 minutes after the previous one by the file's modification time. The control's
are 6 minutes apart.
"""

# varies: race

import os
import signal

from log_cluster import Cluster, add_seconds, get_start_time, run_script

EXCEPTION_COUNT = 13
PATH = "shop/catalina.out"


def append_at_time(cluster, lines, time):
    """Appends `lines` with the modification time `time`, and has the agent list the file."""
    cluster.agents[0].send_signal(signal.SIGSTOP)  # No listing may see the real modification time.
    os.waitpid(cluster.agents[0].pid, os.WUNTRACED)
    cluster.append_lines(PATH, lines)
    os.utime(f"{cluster.root}/logs/{PATH}", (time.timestamp(), time.timestamp()))
    cluster.agents[0].send_signal(signal.SIGCONT)
    cluster.run_command("search", "*", "--since", "all", "--stall-timeout", "20s")


def check_behavior(is_control):
    interval_seconds = 360 if is_control else 240
    start = get_start_time(EXCEPTION_COUNT * interval_seconds + 30)
    with Cluster({"shop/other.log": [f"{start:%Y-%m-%d %H:%M:%S} INFO started"]}) as cluster:
        header = f"{start:%d-%b-%Y %H:%M:%S}.000 INFO [main] org.apache.catalina.startup.Catalina.start"
        append_at_time(cluster, [f"{header} Server startup in [2578] milliseconds"], start)
        for number in range(1, EXCEPTION_COUNT + 1):
            lines = [
                f'java.lang.NumberFormatException: For input string: "o-{number}"',
                "\tat java.base/java.lang.Integer.parseInt(Integer.java:668)",
                "\tat com.belmora.shop.Shop.service(Shop.java:23)",
            ]
            append_at_time(cluster, lines, add_seconds(start, number * interval_seconds))
        total = cluster.run_query("search", "NumberFormatException level>=error", "--since", "1d")
        recent = cluster.run_query("search", "NumberFormatException", "--since", "3m")
    is_right = (total.count == EXCEPTION_COUNT or not total.is_complete) and (
        recent.count == 1 or not recent.is_complete
    )
    return (
        is_right,
        (
            f"the day has {total} errors, expected {EXCEPTION_COUNT}; the last 3 minutes have {recent} exceptions, "
            f"expected 1"
        ),
    )


if __name__ == "__main__":
    run_script(check_behavior)
