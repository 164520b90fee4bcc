"""2772. A grouped log that the agent has listed and served 5 s before a clean stop loses its group with the state.

The node has 700 grouped files, so its list leaves about every 8 s, and SIGTERM does not send it. Both peers are
up. The control has 7 grouped files.
"""

# seconds: 35
# varies: race

import os
import shutil
import signal
import time

from recorded_cluster import MINUTE, SECOND, Cluster, format_event, format_time, get_past_second, run_main, wait_until

NODE, LINE_COUNT = "payment-1", 50
SOURCES = '[{ paths = ["LOGS/payments/*"], group = "payments" }, { paths = ["LOGS/archive/*"] }]'


def check_behaviour(is_control):
    with Cluster([NODE, "shop-1", "shop-2"], {NODE: SOURCES}) as cluster:
        start = get_past_second(30 * MINUTE)
        cluster.run_operator("user", "add", "limited", "--groups", "default")
        for number in range(7 if is_control else 700):
            lines = [f"{format_time(start + number * SECOND)} {step}" for step in range(40)]
            cluster.append_lines(NODE, lines, f"payments/job{number}x.log")
        cluster.start_agents()
        time.sleep(17)  # The regular updates are then over 10 s apart.
        record_path = f"{cluster.root}/state/{NODE}/files/log-records-v1"
        modified = os.stat(record_path).st_mtime_ns
        cluster.append_lines(NODE, [format_event(start, None, "refund")], "payments/refunds.log")
        wait_until(lambda: os.stat(record_path).st_mtime_ns != modified, "the node has renewed its list")
        lines = [format_event(start + number * SECOND, None, "card authorized") for number in range(LINE_COUNT)]
        cluster.append_lines(NODE, lines, "payments/cards.log")
        assert cluster.run_query("stats", "authorized").count["total"] == LINE_COUNT
        time.sleep(5)
        stop_start = time.monotonic()
        cluster.stop_agent(NODE, signal.SIGTERM)
        stop_seconds = time.monotonic() - stop_start
        os.rename(cluster.get_log_path(NODE, "payments/cards.log"), cluster.get_log_path(NODE, "archive/saved.log"))
        shutil.rmtree(f"{cluster.root}/state/{NODE}")
        cluster.start_agents([NODE])
        result = cluster.run_query("search", "authorized", user="limited")
    if result.records and stop_seconds >= 2:
        raise RuntimeError(f"the stop took {stop_seconds:.1f} s, so no keeper has answered in time")
    return not result.records, f"the user of `default` finds {result.count['total']} of {LINE_COUNT} lines"


run_main(check_behaviour)
