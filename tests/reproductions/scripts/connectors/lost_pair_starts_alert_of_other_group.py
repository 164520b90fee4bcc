"""2655. The failure of the node that pairs request and trace IDs starts another group's alert (the rest of 2157).

The proxy and `payment` both log a 502 for each request, which counts for the proxy. Without the gateway's pairs, each
request is two matches, and `payment` pages. The control kills an idle node.
"""

import time

from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check


def list_services(state):
    return sorted(alert["group"]["service"] for alert in state["firing"])


def check_behaviour(is_control):
    with Cluster(["proxy", "gateway", "payment", "other"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started", service=node))
        for index in range(10):
            start = now - 200 + 5 * index
            trace, request = {"trace_id": format_trace_id(index)}, {"request_id": f"req-{index:08d}ab"}
            cluster.append_log("gateway", format_event(start, "received", service="gateway", **trace, **request))
            cluster.append_log("payment", format_event(start + 1, "done", service="payment", status=502, **trace))
            cluster.append_log("proxy", format_event(start + 2, "done", service="proxy", status=502, **request))
        cluster.start_agents()
        # One of four nodes is within this min_coverage, as one of 2,000 is within the default.
        body = "traces = '{status:5xx}'\nby = ['service']"
        rule = format_rule("failures", body, "count > 5", 'every = "1s", min_coverage = "50%"')
        cluster.start_server("--rules", cluster.write_rules(rule))
        assert list_services(cluster.wait_for_evaluation("failures")) == ["proxy"], "the first alert does not fire"
        cluster.kill_agent("other" if is_control else "gateway")
        state = cluster.wait_for_evaluation("failures")
        return list_services(state) == ["proxy"], f"firing {list_services(state)}, problem {state['problem']}"


run_check(check_behaviour)
