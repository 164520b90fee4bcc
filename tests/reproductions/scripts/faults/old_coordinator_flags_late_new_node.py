"""2006. Under a coordinator of 0.4.0, an upgraded node that answers 1.5 s late is `partial`, even with idle logs.

$INSITU_PREVIOUS_BINARY is a build of 0.4.0 (7a553fae). In the control the worker runs that too.
"""

# needs: previous-binary

import os
import time

import fault_cluster
from fault_cluster import Cluster, describe_summary, format_line, get_micros, read_records, run_reproduction


def reproduce(is_control):
    current_binary, previous_binary = fault_cluster.BINARY, os.environ["INSITU_PREVIOUS_BINARY"]
    fault_cluster.BINARY = previous_binary
    with Cluster(["coordinator", "worker"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_line(get_micros() - 600 * 10**6, "item")])
        cluster.spawn_agent("coordinator")
        fault_cluster.BINARY = previous_binary if is_control else current_binary
        cluster.start_agents(["worker"])
        cluster.wait_until_ready("coordinator")
        cluster.set_coordinators(["coordinator"])
        cluster.wait_until_indexed()
        time.sleep(2)
        cluster.pause_agent("worker")
        query = cluster.start_query("search", "item", "--stall-timeout", "30s")
        time.sleep(1.5)
        cluster.resume_agent("worker")
        summary = read_records(query)[-1]
        return query.returncode == 0, "exit code 0", f"exit code {query.returncode}, {describe_summary(summary)}"


run_reproduction(reproduce)
