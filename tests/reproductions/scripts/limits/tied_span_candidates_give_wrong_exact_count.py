"""1496. A query that needs spans drops the candidates past the limit on equal match times, and still marks its count
`exact` and its row not `partial`.

600,000 traces have one timestamp in whole seconds. With `--control`, they are spread over 600 s.
"""

# seconds: 10

import time

from limit_cluster import Cluster, describe_result, format_time, format_trace_id, run_main

TRACE_COUNT = 600_000


def reproduce(is_control):
    with Cluster(["n0", "n1"], defaults="limits.scan_threads = 2") as cluster:
        start = int(time.time()) - 1800
        for node, name in enumerate(cluster.node_names):
            with open(cluster.get_log_path(name), "w") as file:
                for index in range(node, TRACE_COUNT, 2):
                    time_text = format_time(start + (index // 1000 if is_control else 0))[:19]
                    file.write(
                        f'{{"time":"{time_text}Z","trace_id":"{format_trace_id(index)}",'
                        f'"msg":"imported","duration_ms":{index % 3 + 1}}}\n'
                    )
        cluster.start_agents()
        cluster.wait_until_indexed()
        result = cluster.collect_records("traces", "{imported}", "--value", "duration")
    print(f"expected: a count of {TRACE_COUNT}, or `exact` false")
    print(f"observed: {describe_result(result)}; rows {[(row['count'], row['partial']) for row in result['records']]}")
    return result["count"]["exact"] and result["count"]["total"] != TRACE_COUNT


run_main(reproduce)
