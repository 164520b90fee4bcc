"""1572. A `<` alert starts, without `InsituCoverage`, when a log with matches of its window is deleted.

The control keeps the rotation.
"""

import os
import time

from connector_cluster import Cluster, format_event, format_rule, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        cluster.append_log(
            "a", "".join(format_event(now - 600 + index, "order placed") for index in range(100)), "app.log.1"
        )
        cluster.append_log("a", "".join(format_event(now - 60 + index, "order placed") for index in range(10)))
        cluster.start_agents()
        cluster.start_server(
            "--rules", cluster.write_rules(format_rule("few-orders", "search = 'placed'", "count < 50"))
        )
        assert not cluster.wait_for_evaluation("few-orders")["firing"], "the alert fires before the deletion"
        if not is_control:
            os.remove(cluster.get_log_path("a", "app.log.1"))
        time.sleep(3)
        state = cluster.wait_for_evaluation("few-orders")
        gaps = [gap["reason"] for gap in cluster.run_query("stats", "placed")[1]["coverage"]["nodes"][0]["gaps"]]
        return not state[
            "firing"
        ], f"110 orders; gaps {gaps}, count {state['count']}, firing {len(state['firing'])}, problem {state['problem']}"


run_check(check_behaviour)
