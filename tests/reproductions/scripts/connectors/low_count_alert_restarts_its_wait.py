"""2155. Beside short retention, each restart of an agent resets the wait of a `<` alert, so it never starts.

The control restarts no agent.
"""

# seconds: 30

import os
import time

from connector_cluster import Cluster, format_event, format_rule, run_check

WAIT_SECONDS = 8


def check_behaviour(is_control):
    with Cluster(["orders", "jobs", "other"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        cluster.start_agents()

        def delete_job_log(index):
            name = f"job-{chr(ord('a') + index)}.log"
            cluster.append_log("jobs", format_event(time.time(), f"job {index} finished"), name)
            cluster.run_command("search", "finished")
            os.remove(cluster.get_log_path("jobs", name))

        delete_job_log(0)
        settings = f'every = "1s", hold = "{WAIT_SECONDS}s", min_coverage = "50%"'
        rule = format_rule("no-orders", f"search = 'ordered'\nsince = '{WAIT_SECONDS}s'", "count < 1", settings)
        cluster.start_server("--rules", cluster.write_rules(rule))
        start_time = time.time()
        for index in range(1, 6):
            if not is_control:
                cluster.kill_agent("other")
            cluster.wait_for_evaluation("no-orders")
            if not is_control:
                cluster.start_agent("other")
            delete_job_log(index)
            time.sleep(1)
            state = cluster.wait_for_evaluation("no-orders")
            if state["firing"]:
                break
        elapsed = time.time() - start_time
        return bool(state["firing"]), f"after {elapsed:.0f} s, firing {state['firing']}: {state['problem']}"


run_check(check_behaviour, allowed_control_marks=["alert_problem"])
