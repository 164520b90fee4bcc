"""1964. A rebuilt node has no gap for its lost log if its peers have lost their state too (the rest of 1258).

The control keeps the peer's state.
"""

# seconds: 45

import os
import shutil
import time

from recorded_cluster import HOUR, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(["shop-1", "payment-1"]) as cluster:
        cluster.append_lines("shop-1", [format_event(get_past_second(HOUR), "shop", "listening")])
        cluster.append_lines("payment-1", [format_event(get_past_second(HOUR // 6), "payment", "charged")])
        cluster.start_agents()
        time.sleep(35)  # Longer than a ping interval, so that the peer can learn the node's files.
        for name in cluster.node_names:
            cluster.stop_agent(name)
        for name in ["payment-1"] if is_control else cluster.node_names:
            shutil.rmtree(f"{cluster.root}/state/{name}")
        os.remove(cluster.get_log_path("payment-1"))
        cluster.append_lines("payment-1", [format_event(get_past_second(0), "payment", "listening")])
        cluster.start_agents()
        summary = cluster.run_query("search", "charged").summary
    reasons = {gap["reason"] for node in summary["coverage"]["nodes"] for gap in node.get("gaps", [])}
    return "deleted" in reasons, f"the status is {summary['status']}, with the gaps {sorted(reasons)}"


run_main(check_behaviour)
