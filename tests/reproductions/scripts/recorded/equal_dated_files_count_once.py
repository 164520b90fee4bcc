"""1416b. Two instances print the same dated table, and that of the one without a live file passes for a copy in an
`olddir`.

This is assumption A3. The control sets `repeats = "runs"`.
"""

import time

from recorded_cluster import HOUR, SECOND, Cluster, format_time, get_past_second, is_acceptable, run_main

LINE_COUNT = 2_000


def check_behaviour(is_control):
    setting = ', repeats = "runs"' * is_control
    start = get_past_second(HOUR)
    table = [f"{format_time(start + index * SECOND)} INFO settled invoice {index}" for index in range(LINE_COUNT)]
    with Cluster(["batch-1"], {"batch-1": f'[{{ paths = ["LOGS/*/*.log"]{setting} }}]'}) as cluster:
        for name, lines in (
            ("east/job.log", table),
            ("west/job.log.1", table),
            ("east/job.log", [f"{format_time(start + LINE_COUNT * SECOND)} INFO done"]),
        ):
            cluster.append_lines("batch-1", lines, name)
            time.sleep(0.1)
        cluster.start_agents()
        result = cluster.run_query("search", "settled", "--since", "2h", "--limit", "0")
    return is_acceptable(
        result, result.count["total"] == 2 * LINE_COUNT, is_control
    ), f"each instance wrote {LINE_COUNT} lines; the search gives {result.describe_count()}"


run_main(check_behaviour)
