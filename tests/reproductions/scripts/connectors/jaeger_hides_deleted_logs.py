"""1542. Jaeger's API shows a timeline that is not `whole` as complete, without a warning.

The rotation with the request's error is deleted. The control keeps it.
"""

import os
import time

from connector_cluster import Cluster, format_event, format_trace_id, run_check, wait_until


def check_behaviour(is_control):
    with Cluster(["gateway", "payment"]) as cluster:
        now, trace_id = time.time(), format_trace_id(1)
        cluster.append_log("gateway", format_event(now - 9000, "started", service="gateway"))
        for delay, message in [(0, "received"), (1, "answered")]:
            cluster.append_log(
                "gateway", format_event(now - 100 + delay, message, service="gateway", trace_id=trace_id)
            )
        old_events = format_event(now - 9000, "started", service="payment") + format_event(
            now - 99.5, "declined", "error", service="payment", trace_id=trace_id
        )
        cluster.append_log("payment", old_events, "app.log.1")
        cluster.append_log("payment", format_event(now - 20, "idle", service="payment"))
        cluster.start_agents()
        cluster.start_server()
        if not is_control:
            os.remove(cluster.get_log_path("payment", "app.log.1"))
            assert wait_until(lambda: not cluster.run_query("trace", trace_id)[0][0]["whole"], 15), (
                "`insitu trace` does not flag the deletion"
            )
        status, body = cluster.fetch_json(f"/api/traces/{trace_id}")
        if status != 200:
            return not is_control, f"HTTP {status}"
        spans = body["data"][0]["spans"]
        tags = {tag["key"]: tag["value"] for tag in spans[0]["tags"]}
        has_flag = bool(spans[0]["warnings"]) or tags["insitu.status"] != "complete"
        is_correct = len(spans) == 2 and not has_flag if is_control else len(spans) == 2 or has_flag
        return is_correct, f"{len(spans)} of 2 spans, root tags {tags}, warnings {spans[0]['warnings']}"


run_check(check_behaviour)
