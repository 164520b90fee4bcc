"""2121. A query that reads an indexed log covers nothing at its timeout, and names every healthy node as missing.

The timeout is half of what the whole scan takes. --control adds a regex that matches every line, which makes the scan
slower, but gives it short slices.
"""

# seconds: 20
# varies: race

import time

from limit_cluster import Cluster, describe_result, format_time, format_trace_id, run_main

SECOND_COUNT, LINES_PER_SECOND = 3000, 1000


def reproduce(is_control):
    with Cluster(["gateway"], defaults="limits.scan_threads = 1") as cluster:
        start = time.time() - 3300
        with open(cluster.get_log_path("gateway"), "w") as file:
            for second in range(SECOND_COUNT):
                prefix = f'{{"time":"{format_time(start + second)}","msg":"served","url":"/orders/'
                numbers = range(second * LINES_PER_SECOND, (second + 1) * LINES_PER_SECOND)
                file.write("".join(f'{prefix}{it}","trace_id":"{format_trace_id(it)}"}}\n' for it in numbers))
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["--by", "service", "--distinct", "trace_id"]
        whole_seconds = min(cluster.run_query("stats", *arguments)["seconds"] for _ in range(2))
        timeout = f"{round(whole_seconds * 500)}ms"
        query_filter = '~"served"' if is_control else "*"
        results = [cluster.run_query("stats", query_filter, *arguments, "--timeout", timeout) for _ in range(3)]
    for result in results:
        print(f"observed: the scan takes {whole_seconds:.1f} s; with --timeout {timeout}: {describe_result(result)}")
    return all(result["coverage"]["nodes"][0]["status"] == "missing" for result in results)


run_main(reproduce)
