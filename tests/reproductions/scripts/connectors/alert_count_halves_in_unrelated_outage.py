"""2063. While any node is down, a pattern's alert counts only the larger of its paired and its unpaired requests.

Ten failed requests have a trace ID, and ten others only a request ID. The node that fails has none of their events, and
is within `min_coverage`. The control leaves it running. With `--deleted-log`, its log is deleted instead.
With `--two-services`, the requests without a trace ID are those of another service.
"""

import os
import sys
import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def check_behaviour(is_control):
    with Cluster(["gateway", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started", service=node))
        for index in range(20):
            ids = {
                "request_id": f"req-7f3a9c{index:04d}e1b2",
                **({"trace_id": format_trace_id(index)} if index % 2 else {}),
            }
            node = "payment" if "--two-services" in sys.argv and "trace_id" not in ids else "gateway"
            cluster.append_log(node, format_event(now - 200 + index, "failed", "error", service=node, **ids))
        cluster.append_log("other", format_event(now - 600, "stopping", service="other"))
        cluster.start_agents()
        if not is_control and "--deleted-log" in sys.argv:
            os.remove(cluster.get_log_path("other"))
            time.sleep(3)
        elif not is_control:
            cluster.kill_agent("other")
        pattern = "{level:error}" if "--two-services" in sys.argv else "{service:gateway level:error}"
        rule = format_rule("failures", f"traces = '{pattern}'", "count > 15", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        state = cluster.wait_for_evaluation("failures")
        return bool(state["firing"]), (
            f"20 failed requests, the command has {cluster.run_query('traces', pattern)[1]['count']}; alert count "
            f"{state['count']}, firing {len(state['firing'])}, problem {state['problem']}"
        )


run_check(check_behaviour)
