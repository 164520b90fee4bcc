"""2065. An absence alert fires falsely, without `InsituCoverage`, after a rebuild if no peer has the node's list.

The peers still run 0.4.0. The command calls the absences `possible`, but has no caveat. The control upgrades all nodes.
With --nodes (2263), the rule selects the two nodes that log its steps. With --deletion (2263), another node loses a
log that has ended a minute earlier.
"""

# needs: previous-binary
# seconds: 30

import os
import shutil
import sys
import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

PATTERN = "{service:gateway received} and not {service:payment completed}"


def check_behaviour(is_control):
    with Cluster(["payment", "gateway", "other"]) as cluster:
        new_binary = cluster.binary
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started", service=node))
            cluster.binary = new_binary if is_control or node == "payment" else os.environ["INSITU_PREVIOUS_BINARY"]
            cluster.start_agent(node)
        cluster.binary = new_binary
        if "--deletion" in sys.argv:
            cluster.append_log("other", format_event(time.time() - 60, "done", service="gateway"), "job.log")
            job_path = cluster.get_log_path("other", "job.log")
            os.utime(job_path, (time.time() - 60,) * 2)
            cluster.run_query("search", "done")
            os.remove(job_path)
        time.sleep(2)
        for index in range(10):
            for node, message in [("gateway", "received"), ("payment", "completed")]:
                cluster.append_log(
                    node, format_event(time.time(), message, service=node, trace_id=format_trace_id(index))
                )
        time.sleep(18)
        cluster.kill_agent("payment")
        shutil.rmtree(f"{cluster.root}/state/payment")
        os.remove(cluster.get_log_path("payment"))
        cluster.append_log("payment", format_event(time.time(), "started", service="payment"))
        cluster.start_agent("payment")
        selection = "nodes = 'node:gateway or node:payment'" * ("--nodes" in sys.argv)
        rule = format_rule("unpaid", f"traces = '{PATTERN}'\nsettle = '1s'\n{selection}", "count > 0")
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("unpaid")
        _, summary = cluster.run_query("traces", PATTERN, "--settle", "1s")
        return not state["firing"], (
            f"true count 0; alert count {state['count']}, firing {len(state['firing'])}, problem {state['problem']}; "
            f"the command has {summary['status']}, {summary['count']}, caveats {summary.get('caveats')}"
        )


run_check(check_behaviour, {"deleted", "not_whole", "possible", "alert_problem"})
