"""1417. A tree with a dated log and a manual copy of its first 3,000 lines is restored with `cp -a`, and those lines
count twice.

In the control, the tree has the logs of two instances that started at once and share their first three lines. One has
logged nothing else.
"""

import os
import subprocess

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    Cluster,
    format_time,
    get_past_second,
    is_acceptable,
    run_main,
    set_modification_time,
)

LINE_COUNT, COPIED_COUNT, BANNER_COUNT = 5000, 3000, 3


def check_behaviour(is_control):
    start = get_past_second(50 * MINUTE)
    lines = [
        f"{format_time(start)} INFO {message}" for message in ("starting shop 2.4.1", "config loaded", "listening")
    ]
    lines += [
        f"{format_time(start + number * 500 * MILLISECOND)} INFO order {number} stored"
        for number in range(BANNER_COUNT, LINE_COUNT)
    ]
    file_name, shared_count = ("standby.log", BANNER_COUNT) if is_control else ("incident.log", COPIED_COUNT)
    with Cluster(["shop-1"]) as cluster:
        os.mkdir(f"{cluster.root}/backup")
        for name, count in [("shop.log", LINE_COUNT), (file_name, shared_count)]:
            with open(f"{cluster.root}/backup/{name}", "w") as file:
                file.writelines(line + "\n" for line in lines[:count])
            set_modification_time(f"{cluster.root}/backup/{name}", start + count * 500 * MILLISECOND)
        subprocess.run(["cp", "-a", f"{cluster.root}/backup/.", f"{cluster.root}/logs/shop-1"], check=True)
        cluster.start_agents()
        result = cluster.run_query("search", "*", "--limit", "5")
    expected_count = LINE_COUNT + BANNER_COUNT * is_control
    return is_acceptable(
        result, result.count["total"] == expected_count, is_control
    ), f"{expected_count} events were logged; the search gives {result.describe_count()}"


run_main(check_behaviour)
