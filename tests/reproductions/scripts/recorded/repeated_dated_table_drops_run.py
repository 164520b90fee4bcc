"""1416. A job prints the same table of old dates, of over 64 KiB, before and after a rename of its log, and one run is
dropped.

In the control, a service writes that many lines with current dates, and logrotate's `copy` duplicates them. They must
count once.
"""

# seconds: 15

import os
import shutil
import time

from recorded_cluster import (
    DAY,
    MINUTE,
    Cluster,
    format_time,
    get_current_time,
    get_past_second,
    is_acceptable,
    run_main,
)

ROW_COUNT = 1500


def check_behaviour(is_control):
    old_time = get_past_second(40 * DAY)

    def format_row(number):
        return (
            f"{format_time(get_current_time() if is_control else old_time + number * MINUTE)} WARN invoice {number} "
            f"of customer {number % 97} is unpaid"
        )

    with Cluster(["batch-1"]) as cluster:
        path = cluster.get_log_path("batch-1", "report.log")
        cluster.start_agents()
        cluster.append_lines("batch-1", map(format_row, range(ROW_COUNT)), "report.log")
        time.sleep(5)
        if is_control:
            shutil.copy(path, path + ".1")
        else:
            os.rename(path, path + ".1")
            time.sleep(5)
            cluster.append_lines("batch-1", map(format_row, range(ROW_COUNT)), "report.log")
        time.sleep(3)
        result = cluster.run_query("search", "unpaid", "--since", "all", "--limit", "5")
    expected_count = ROW_COUNT * (2 - is_control)
    return is_acceptable(
        result, result.count["total"] == expected_count, is_control
    ), f"{expected_count} lines were written; the search gives {result.describe_count()}"


run_main(check_behaviour)
