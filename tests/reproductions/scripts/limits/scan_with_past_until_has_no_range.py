"""2626. A scan whose `--until` lies before the end of its log covers no time at a timeout of half its duration.

--control has no `--until`, and so has more to read.
"""

# seconds: 20
# varies: race

import time

from limit_cluster import Cluster, describe_result, format_time, format_trace_id, run_main

SECOND_COUNT, LINES_PER_SECOND = 3000, 1000
UNTIL_SECOND = 2700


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
        query = ["stats", '~"served"', "--by", "service", "--distinct", "trace_id", "--since", format_time(start)]
        query += [] if is_control else ["--until", format_time(start + UNTIL_SECOND)]
        whole_seconds = min(cluster.run_query(*query)["seconds"] for _ in range(2))
        timeout = f"{round(whole_seconds * 500)}ms"
        results = [cluster.run_query(*query, "--timeout", timeout) for _ in range(3)]
    for result in results:
        print(f"observed: the scan takes {whole_seconds:.1f} s; with --timeout {timeout}: {describe_result(result)}")
    return all(result["count"]["total"] == 0 for result in results)


run_main(reproduce)
