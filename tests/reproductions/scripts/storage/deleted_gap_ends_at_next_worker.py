"""1517. The `deleted` gap of an unindexed worker's log ends where the next worker's log starts.

Three workers that start 5 s apart write `worker.log.PID` for 5,000 s. The index has no room for them, and one log is
deleted after the agent has listed it. --control leaves the index its default budget.
"""

import os
import time

from single_node import Cluster, check_lost_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time = time.time() - 9000
    for index, process_id in enumerate([4101, 4102, 4103]):
        write_log(
            f"{root}/logs/worker.log.{process_id}",
            create_lines(start_time + 5 * index, 5000, f"job of w{process_id}"),
            start_time + 5 * index + 5000,
        )
    cluster = Cluster(
        root, "agent", [f"{root}/logs/worker.log*"], "" if is_control else 'index.min_free_space = "900000 GiB"'
    ).start_agent()
    cluster.wait_until_indexed()
    time.sleep(2)
    os.remove(f"{root}/logs/worker.log.4102")
    return check_lost_window(cluster, (start_time + 1999.5, start_time + 2999.5), 1000, "w4102")


run_check(check)
