"""1861. 1,100 connections send the first line of a request to an agent's `metrics_listen`, and nothing more. The
agent's limit of open files is lowered to 1,024, which only shortens the test. A query follows after 65 s.

The control opens them to the agent's own port, which closes them.
"""

# seconds: 75

import resource
import time

from access_cluster import (
    AGENT_PORT,
    METRICS_PORT,
    Cluster,
    format_events,
    format_source,
    open_idle_connections,
    parse_records,
    run_check,
)


def check(is_control):
    with Cluster({"n1": format_source("*.log")}) as cluster:
        cluster.append_log("n1", "app.log", format_events(time.time() - 100, 5, "public"))
        cluster.start_agents()
        resource.prlimit(cluster.agents["n1"].pid, resource.RLIMIT_NOFILE, (1024, 1024))
        connections = open_idle_connections((cluster.address, AGENT_PORT if is_control else METRICS_PORT), 1100)
        time.sleep(1 if is_control else 65)
        result = cluster.run_command("admin", "search", "public", "--timeout", "5s", "-o", "ndjson")
        line_count = sum(record["type"] == "line" for record in parse_records(result.stdout))
        observation = (
            f"beside {len(connections)} idle connections, a query gives {line_count} of 5 lines and exit code "
            f"{result.returncode}: {result.stderr.decode().strip()[:150]!r}"
        )
        return result.returncode == 0 and line_count == 5, observation


run_check(check)
