"""1859. A LogQL query of 1 KB has 26 `line_format` stages that each double the line, and matches one line.
`serve` runs with a data limit of 2 GiB, so that the machine is safe.

The control has 26 stages that keep the line.
"""

# varies: memory

import resource
import time

from access_cluster import Cluster, format_events, format_source, run_check

DATA_LIMIT = 2 << 30


def check(is_control):
    with Cluster({"n1": format_source("*.log")}) as cluster:
        cluster.append_log("n1", "app.log", format_events(time.time() - 100, 1, "public"))
        cluster.start_agents()
        server = cluster.start_server("admin")
        resource.prlimit(server.pid, resource.RLIMIT_DATA, (DATA_LIMIT, DATA_LIMIT))
        resource.prlimit(server.pid, resource.RLIMIT_CORE, (0, 0))
        query = '{node="n1"}' + f'|line_format "{"{{__line__}}" * (1 if is_control else 2)}"' * 26
        try:
            outcome = cluster.send_request("/loki/api/v1/query_range", {"query": query}, timeout=60)[0]
        except OSError as error:
            outcome = type(error).__name__
        time.sleep(1)
        return server.poll() is None and outcome in (
            200,
            400,
            413,
            422,
        ), f"a query of {len(query)} bytes gives {outcome}, and the exit code of serve is {server.poll()}"


run_check(check)
