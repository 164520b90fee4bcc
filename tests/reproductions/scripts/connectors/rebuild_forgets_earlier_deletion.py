"""2061. A node that loses its logs a minute before it is rebuilt has no gap afterwards, and its absences are `certain`.

The log volume fails first, which is a `deleted` gap. The node then sends its peers a list without those files, so the
rebuild finds nothing missing. The control rebuilds the node at once. With `--hole`, one rotation is deleted instead.
"""

# seconds: 90

import os
import shutil
import sys
import time

from connector_cluster import Cluster, format_event, format_trace_id, run_check

PATTERN = "{service:gateway received} and not {service:payment completed}"


def describe_results(cluster):
    (trace,), _ = cluster.run_query("trace", format_trace_id(1))
    _, summary = cluster.run_query("traces", PATTERN, "--since", "1h")
    caveats = [caveat["kind"] for caveat in summary.get("caveats", [])]
    is_correct = summary["count"]["certain"] == 0 and not trace["whole"]
    return is_correct, (
        f"{summary['status']}, caveats {caveats}, {summary['count']['certain']} certain absences (true: 0), "
        f"{len(trace['events'])} of 2 events, whole {trace['whole']}"
    )


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            name = "app.log.2" if node == "payment" else "app.log"
            cluster.append_log(node, format_event(now - 9000, "started", service=node), name)
        for index in range(10):
            fields = {"trace_id": format_trace_id(index)}
            cluster.append_log("gateway", format_event(now - 900 + index, "received", service="gateway", **fields))
            line = format_event(now - 899 + index, "completed", service="payment", **fields)
            cluster.append_log("payment", line, "app.log.1")
        cluster.append_log("payment", format_event(now - 10, "idle", service="payment"))
        cluster.start_agents()
        time.sleep(20)
        if is_control:
            cluster.kill_agent("payment")
        for name in ["app.log.1"] if "--hole" in sys.argv else ["app.log.2", "app.log.1", "app.log"]:
            os.remove(cluster.get_log_path("payment", name))
        if not is_control:
            time.sleep(65)
            is_flagged, description = describe_results(cluster)
            print("before the rebuild:", description)
            assert is_flagged, "the deletion is not reported before the rebuild"
            cluster.kill_agent("payment")
        shutil.rmtree(f"{cluster.root}/state/payment")
        cluster.append_log("payment", format_event(time.time(), "started", service="payment"))
        cluster.start_agent("payment")
        time.sleep(5)
        return describe_results(cluster)


run_check(check_behaviour, {"deleted", "not_whole", "possible"})
