"""2282. With a stall timeout of 30 s, the other nodes keep a killed coordinator's query for that long, and not 10 s.

A paused node keeps the query open. The control has a stall timeout of 8 s.
"""

# seconds: 20
# varies: latency
import time

from fault_cluster import Cluster, format_line, get_micros, run_reproduction

MAX_SECONDS = 13


def reproduce(is_control):
    with Cluster(["coordinator", "worker", "paused"], has_metrics=True) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros(), "request")])
        cluster.start_agents()
        cluster.set_coordinators(["coordinator"])
        cluster.pause_agent("paused")
        query = cluster.start_query(
            "search", "request", "--revisions", "--stall-timeout", "8s" if is_control else "30s"
        )
        time.sleep(2)
        cluster.stop_agent("coordinator")
        query.kill()
        deadline = time.time() + MAX_SECONDS
        while (query_count := cluster.read_metric("worker", "active_queries")) and time.time() < deadline:
            time.sleep(0.2)
        return query_count == 0, "no active query after 10 s", f"{query_count} active"


run_reproduction(reproduce)
