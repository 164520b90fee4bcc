"""1570. Jaeger's API ignores `$INSITU_STALL_TIMEOUT`, which the other routes of the same server obey.

A node is paused for 3 s. The control asks `/api/v1/trace`.
"""

# stall timeout: default

import signal
import threading
import time

from connector_cluster import Cluster, format_event, format_trace_id, parse_records, run_check


def check_behaviour(is_control):
    with Cluster(["a", "b", "c"]) as cluster:
        trace_id = format_trace_id(1)
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 50, "served", service=node, trace_id=trace_id))
        cluster.start_agents()
        cluster.start_server(environment={"INSITU_STALL_TIMEOUT": "20s"})
        cluster.agents["c"].send_signal(signal.SIGSTOP)
        threading.Timer(3, cluster.agents["c"].send_signal, [signal.SIGCONT]).start()
        if is_control:
            span_count = len(parse_records(cluster.send_request("/api/v1/trace", {"query": trace_id})[1])[-2]["spans"])
        else:
            span_count = len(cluster.fetch_json(f"/api/traces/{trace_id}")[1]["data"][0]["spans"])
        time.sleep(3)
        return span_count == 3, f"{span_count} of 3 spans after a pause of 3 s, with a stall timeout of 20 s"


run_check(check_behaviour)
