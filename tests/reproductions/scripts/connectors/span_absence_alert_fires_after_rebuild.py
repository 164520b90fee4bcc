"""2834. With `span_duration>` in its pattern, an absence alert fires falsely after a rebuild, as in bug 2065.

The peers run the previous release, so none has the node's list of files. The control upgrades all nodes.
"""

# needs: previous-binary
# seconds: 30

import os
import shutil
import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check

PATTERN = "{service:gateway received} span_duration>1ms and not {service:payment completed}"


def check_behaviour(is_control):
    with Cluster(["payment", "gateway", "other"]) as cluster:
        new_binary = cluster.binary
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started", service=node))
            cluster.binary = new_binary if is_control or node == "payment" else os.environ["INSITU_PREVIOUS_BINARY"]
            cluster.start_agent(node)
        cluster.binary = new_binary
        time.sleep(2)
        for index in range(10):
            for node, message, span_id in [("gateway", "received", "1" * 16), ("payment", "completed", "2" * 16)]:
                fields = {"trace_id": format_trace_id(index), "span_id": span_id, "duration_ms": 50}
                cluster.append_log(node, format_event(time.time(), message, service=node, **fields))
        time.sleep(18)
        cluster.kill_agent("payment")
        shutil.rmtree(f"{cluster.root}/state/payment")
        os.remove(cluster.get_log_path("payment"))
        cluster.append_log("payment", format_event(time.time(), "started", service="payment"))
        cluster.start_agent("payment")
        rule = format_rule("unpaid", f"traces = '{PATTERN}'\nsettle = '1s'", "count > 0")
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("unpaid")
        _, summary = cluster.run_query("traces", PATTERN, "--settle", "1s")
        return not state["firing"], (
            f"true count 0; alert count {state['count']}, firing {len(state['firing'])}, problem {state['problem']}; "
            f"the command has {summary['status']}, {summary['count']}, caveats {summary.get('caveats')}"
        )


run_check(check_behaviour, {"deleted", "not_whole", "possible", "alert_problem"})
