"""1964. A rebuilt node has no gap for a log that appeared 6 s before it was killed.

The control waits for the regular renewal of the node's list.
"""

# seconds: 50
# varies: latency

import os
import shutil
import time

from recorded_cluster import HOUR, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(["shop-1", "payment-1"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_event(get_past_second(HOUR), name, "listening")])
        cluster.start_agents()
        time.sleep(34)  # The next regular renewal is then over 20 s away.
        cluster.append_lines("payment-1", [format_event(get_past_second(HOUR // 6), "job", "charged")], "job.log")
        time.sleep(50 if is_control else 6)
        cluster.stop_agent("payment-1")
        shutil.rmtree(f"{cluster.root}/state/payment-1")
        os.remove(cluster.get_log_path("payment-1", "job.log"))
        cluster.start_agents(["payment-1"])
        summary = cluster.run_query("search", "charged").summary
    reasons = {gap["reason"] for node in summary["coverage"]["nodes"] for gap in node.get("gaps", [])}
    return "deleted" in reasons, f"the status is {summary['status']}, with the gaps {sorted(reasons)}"


run_main(check_behaviour)
