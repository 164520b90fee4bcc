"""2622. Concurrent `patterns` that reach their timeout name healthy nodes as missing, and cover none of their window.

Two nodes log the same 90,000 user names. Six queries start at once, with three times the timeout that one needs.
--control logs 100 names, and has a regex in the filter, so that the scans also reach the timeout.
"""

# seconds: 70
# varies: race

import time
from datetime import datetime

from limit_cluster import Cluster, describe_result, format_time, run_main

SECOND_COUNT, LINES_PER_SECOND = 3000, 500
QUERY_COUNT = 6


def write_logs(cluster, name_count):
    start = time.time() - 3300
    names = ["".join(chr(107 + index // 10**digit % 10) for digit in range(6)) for index in range(name_count)]
    for node in cluster.node_names:
        with open(cluster.get_log_path(node), "w") as file:
            for second in range(SECOND_COUNT):
                prefix = f"{format_time(start + second)} INFO user"
                numbers = range(second * LINES_PER_SECOND, (second + 1) * LINES_PER_SECOND)
                file.write("".join(f"{prefix} {names[it % name_count]} logged in host={node}\n" for it in numbers))


def measure_covered_seconds(node):
    return sum(
        (datetime.fromisoformat(it["to"]) - datetime.fromisoformat(it["from"])).total_seconds() for it in node["ranges"]
    )


def reproduce(is_control):
    with Cluster(["a", "b"], defaults="limits.scan_threads = 1") as cluster:
        write_logs(cluster, 100 if is_control else 90_000)
        cluster.start_agents()
        cluster.wait_until_indexed()
        query = ["patterns", *(['~"logged"'] if is_control else [])]
        alone = cluster.run_query(*query)
        if alone["exit_code"] != 0:
            raise RuntimeError(f"one query is not complete: {describe_result(alone)}")
        timeout = f"{round(alone['seconds'] * 3000)}ms"
        results = cluster.run_concurrent_queries(QUERY_COUNT, *query, "--timeout", timeout)
    print(f"observed: alone {describe_result(alone)}")
    for result in results:
        ranges = [round(measure_covered_seconds(node)) for node in result["coverage"]["nodes"]]
        print(f"observed: with --timeout {timeout}, the nodes cover {ranges} s: {describe_result(result)}")
    return any(node["status"] == "missing" for result in results for node in result["coverage"]["nodes"])


run_main(reproduce)
