"""1860. 1,100 connections without a token send the first line of a request to `serve`, and nothing more. `serve` starts
with the usual soft limit of 1,024 open files. A user's query follows after 65 s.

The control opens 100 connections.
"""

# seconds: 80

import resource
import time

from access_cluster import SERVER_PORT, Cluster, format_events, format_source, open_idle_connections, run_check


def set_soft_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


def check(is_control):
    with Cluster({"n1": format_source("*.log")}) as cluster:
        cluster.append_log("n1", "app.log", format_events(time.time() - 100, 5, "public"))
        cluster.start_agents()
        cluster.start_server("admin", preexec_fn=set_soft_limit)
        connections = open_idle_connections((cluster.address, SERVER_PORT), 100 if is_control else 1100)
        time.sleep(1 if is_control else 65)
        try:
            outcome = cluster.send_request("/api/v1/search", {"query": "public"}, timeout=10)[1].count(b'"type":"line"')
        except OSError as error:
            outcome = repr(error)
        return outcome == 5, f"beside {len(connections)} idle connections, a query for 5 lines gives {outcome}"


run_check(check)
