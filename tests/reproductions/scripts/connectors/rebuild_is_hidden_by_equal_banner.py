"""2068. A rebuilt node has no gap if its new log starts with the same banner, and is already as long as the lost one.

The control's new log is shorter.
"""

# seconds: 30

import os
import shutil
import time

from connector_cluster import Cluster, format_event, format_trace_id, run_check

BANNER = "".join(f"setting.number_{index} = the same value at each start of the service\n" for index in range(80))


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        now = time.time()
        cluster.append_log("payment", BANNER)
        for index in range(10):
            for node, message in [("gateway", "received"), ("payment", "completed")]:
                cluster.append_log(
                    node, format_event(now - 900 + index, message, service=node, trace_id=format_trace_id(index))
                )
        cluster.start_agents()
        time.sleep(20)
        cluster.kill_agent("payment")
        shutil.rmtree(f"{cluster.root}/state/payment")
        os.remove(cluster.get_log_path("payment"))
        lines = [format_event(time.time(), "warming up", service="payment") for _ in range(2 if is_control else 50)]
        cluster.append_log("payment", BANNER + "".join(lines))
        cluster.start_agent("payment")
        time.sleep(3)
        (trace,), summary = cluster.run_query("trace", format_trace_id(1))
        return not trace["whole"], (
            f"{len(trace['events'])} of 2 events, whole {trace['whole']}, {summary['status']}, "
            f"caveats {summary.get('caveats')}"
        )


run_check(check_behaviour, {"deleted", "not_whole"})
