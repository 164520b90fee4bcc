"""2271. An `and not` pattern whose steps are read from the logs covers nothing at a timeout of a third of its time.

Its healthy node is then `missing`. --control has the default timeout.
"""

# seconds: 20
# varies: latency

import time

from limit_cluster import Cluster, describe_result, format_time, format_trace_id, run_main

SECOND_COUNT, TRACES_PER_SECOND = 3000, 100


def reproduce(is_control):
    with Cluster(["host"], defaults="limits.scan_threads = 1") as cluster:
        start = time.time() - 3300
        with open(cluster.get_log_path("host"), "w") as file:
            for second in range(SECOND_COUNT):
                stamp = format_time(start + second)
                for number in range(second * TRACES_PER_SECOND, (second + 1) * TRACES_PER_SECOND):
                    prefix = f'{{"time":"{stamp}","trace_id":"{format_trace_id(number)}","msg":"order'
                    file.write(f'{prefix} received"}}\n{prefix} {"shipped" if number % 100 else "refused"}"}}\n')
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["traces", '{~"r rec.*d"} and not {~"r shi.*d"}']
        whole_seconds = min(cluster.run_query(*arguments)["seconds"] for _ in range(2))
        timeout = "60s" if is_control else f"{round(whole_seconds * 333)}ms"
        results = [cluster.run_query(*arguments, "--timeout", timeout) for _ in range(3)]
    for result in results:
        print(f"observed: the query takes {whole_seconds:.1f} s; with --timeout {timeout}: {describe_result(result)}")
    return any(result["coverage"]["nodes"][0]["status"] == "missing" for result in results)


run_main(reproduce)
