"""2773. A node with over 256 live logs has no gap if it loses its state and its oldest live log.

The list that peers keep omits the logs that started first, and nothing states that it is incomplete unless a listed
file is lost too. The control has 200 other logs in place of 300.
"""

# seconds: 15

import os
import shutil
import time

from recorded_cluster import HOUR, MINUTE, SECOND, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(["shop-1", "payment-1"]) as cluster:
        start = get_past_second(10 * MINUTE)
        cluster.append_lines("payment-1", [format_event(get_past_second(5 * HOUR), "payment", "listening")])
        cluster.append_lines("payment-1", [format_event(start + n * SECOND, "payment", "charged") for n in range(50)])
        for number in range(200 if is_control else 300):
            line = format_event(get_past_second(2 * HOUR) + number * SECOND, "job", f"job {number} done")
            cluster.append_lines("payment-1", [line], f"job{number}x.log")
        cluster.start_agents()
        assert cluster.run_query("stats", "charged").count["total"] == 50
        time.sleep(10)
        cluster.stop_agent("payment-1")
        shutil.rmtree(f"{cluster.root}/state/payment-1")
        os.remove(cluster.get_log_path("payment-1"))
        cluster.start_agents(["payment-1"])
        result = cluster.run_query("stats", "charged")
    return "deleted" in result.list_gap_reasons(), f"of 50 lines, the count is {result.describe_count()}"


run_main(check_behaviour)
