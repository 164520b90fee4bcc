"""1949. Stack traces that pauses separate become one event once the file has over 32 write times.

They arrive 7 minutes apart by the file's modification time. The control has 25 of them, and not 47.
An index segment can keep their boundaries for a while, so the script restarts the agent without its index.
"""

# varies: race

import shutil
import subprocess

from later_stack_traces_join_startup_line import append_at_time

from log_cluster import Cluster, add_seconds, get_start_time, run_script

INTERVAL_SECONDS = 420


def restart_without_index(cluster):
    previous = cluster.agents[0]
    previous.terminate()
    previous.communicate(timeout=20)
    shutil.rmtree(f"{cluster.root}/state/shop/index")
    cluster.agents[0] = subprocess.Popen(
        previous.args, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=cluster.environment
    )
    if cluster.agents[0].stdout.readline() != b"ready\n":
        raise RuntimeError("the restarted agent did not print `ready`")


def check_behavior(is_control):
    exception_count = 25 if is_control else 47
    start = get_start_time(exception_count * INTERVAL_SECONDS + 30)
    with Cluster({"shop/other.log": [f"{start:%Y-%m-%dT%H:%M:%S}Z INFO started"]}) as cluster:
        append_at_time(
            cluster, [f"{start:%d-%b-%Y %H:%M:%S}.000 INFO [main] Server startup in [2578] milliseconds"], start
        )
        for number in range(1, exception_count + 1):
            lines = [
                f'java.lang.NumberFormatException: For input string: "o-{number}"',
                "\tat com.belmora.shop.Shop.service(Shop.java:23)",
            ]
            append_at_time(cluster, lines, add_seconds(start, number * INTERVAL_SECONDS))
        restart_without_index(cluster)
        result = cluster.run_query("search", "NumberFormatException", "--since", "1d")
    return (
        result.count == exception_count or not result.is_complete,
        f"the count is {result}, expected {exception_count}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
