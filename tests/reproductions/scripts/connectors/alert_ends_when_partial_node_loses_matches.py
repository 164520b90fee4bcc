"""1554. A node that is partial for an unrelated reason does not hold an alert when it gets a gap in the alert's log.

The control has no damaged archive, so the node is complete when the alert starts.
"""

import gzip
import os
import time

from connector_cluster import Cluster, format_event, format_rule, run_check


def check_behaviour(is_control):
    with Cluster(["a", "b", "c"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started"))
        archive = gzip.compress(
            "".join(format_event(now - 100 + index / 1000, f"job {index * 7919}") for index in range(5000)).encode()
        )
        middle = len(archive) // 2
        cluster.append_log(
            "a", archive if is_control else archive[:middle] + bytes(100) + archive[middle + 100 :], "jobs.log.1.gz"
        )
        cluster.append_log("a", format_event(now, "idle"), "jobs.log")
        cluster.append_log("a", format_event(now - 9000, "started"), "payment.log.2")
        cluster.append_log(
            "a", "".join(format_event(now - 60 + index, "declined", "error") for index in range(10)), "payment.log.1"
        )
        cluster.append_log("a", format_event(now, "idle"), "payment.log")
        cluster.start_agents()
        # One of three nodes is within this min_coverage, as one of 2,000 is within the default.
        rule = format_rule("declined", "search = 'declined'", "count > 5", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert cluster.wait_for_evaluation("declined")["firing"], "the alert does not fire"
        os.remove(cluster.get_log_path("a", "payment.log.1"))
        time.sleep(3)
        state = cluster.wait_for_evaluation("declined")
        gaps = [gap["reason"] for gap in cluster.run_query("stats", "declined")[1]["coverage"]["nodes"][0]["gaps"]]
        return bool(
            state["firing"]
        ), f"node a has the gaps {gaps}; firing {state['firing']}, problem {state['problem']}"


run_check(check_behaviour, allowed_control_marks={"alert_problem", "partial", "inexact", "deleted"})
