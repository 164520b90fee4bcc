"""2062. A machine that is restored from a disk snapshot has no gap for the logs since then.

The snapshot has the state directory and the logs. The control restores only the logs, and deletes the state.
With --regrown (1968), the restored log grows beyond its listed length before the agent starts.
"""

# seconds: 80

import shutil
import sys
import time

from connector_cluster import Cluster, format_event, format_trace_id, run_check

PATTERN = "{service:gateway received} and not {service:payment completed}"


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started", service=node))
        cluster.start_agents()
        time.sleep(5)
        for name in ["state", "logs"]:
            shutil.copytree(f"{cluster.root}/{name}/payment", f"{cluster.root}/snapshot/{name}")
        for index in range(10):
            for node, message in [("gateway", "received"), ("payment", "completed")]:
                cluster.append_log(
                    node, format_event(time.time(), message, service=node, trace_id=format_trace_id(index))
                )
        time.sleep(62)
        cluster.kill_agent("payment")
        for name in ["state", "logs"]:
            shutil.rmtree(f"{cluster.root}/{name}/payment")
            if name == "logs" or not is_control:
                shutil.copytree(f"{cluster.root}/snapshot/{name}", f"{cluster.root}/{name}/payment")
        cluster.append_log("payment", format_event(time.time(), "started", service="payment"))
        if "--regrown" in sys.argv and not is_control:
            cluster.append_log("payment", format_event(time.time(), "polling", service="payment") * 50)
        cluster.start_agent("payment")
        time.sleep(5)
        (trace,), _ = cluster.run_query("trace", format_trace_id(1))
        _, summary = cluster.run_query("traces", PATTERN, "--since", "1h")
        return summary["count"]["certain"] == 0 and not trace["whole"], (
            f"{summary['status']}, caveats {summary.get('caveats')}, {summary['count']['certain']} certain absences "
            f"(true: 0), {len(trace['events'])} of 2 events, whole {trace['whole']}"
        )


run_check(check_behaviour, {"deleted", "not_whole", "possible"})
