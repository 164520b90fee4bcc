"""2125. Six queries of one user that read many spans keep another user's short pattern waiting until its timeout.

--control runs three of them.
"""

# seconds: 20
# varies: latency

import subprocess
import time

from limit_cluster import Cluster, describe_result, format_span_id, format_time, format_trace_id, run_main

TRACE_COUNT, EVENTS_PER_TRACE, NODE_COUNT = 150000, 12, 8
SHORT_QUERY = ["traces", "{level:warn} then {level:error}", "--timeout", "2s"]


def write_log(path):
    start = time.time() - 3300
    with open(path, "w") as file:
        for number in range(TRACE_COUNT):
            prefix = f'{{"time":"{format_time(start + number / 50)}","trace_id":"{format_trace_id(number)}"'
            levels = {3: "warn", 7: "error"} if number % 100 == 0 else {}
            for index in range(EVENTS_PER_TRACE):
                span_id = format_span_id(number * EVENTS_PER_TRACE + index)
                file.write(f'{prefix},"span_id":"{span_id}","level":"{levels.get(index, "info")}"}}\n')


def reproduce(is_control):
    node_names = [f"host-{index}" for index in range(NODE_COUNT)]
    with Cluster(node_names, user_names=["analyst"], defaults="limits.scan_threads = 1") as cluster:
        write_log(cluster.get_log_path(node_names[0]))
        cluster.start_agents()
        cluster.wait_until_indexed()
        alone = cluster.run_query(*SHORT_QUERY)
        if alone["exit_code"] != 0:
            raise RuntimeError("the short query is not complete without load")
        command = cluster.build_command("traces", "{*}", "--sort", "duration", "-n", "10", user="analyst")
        clients = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for _ in range(3 if is_control else 6)]
        results = [alone]
        try:
            while results[-1]["exit_code"] == 0 and all(client.poll() is None for client in clients):
                time.sleep(0.3)
                results.append(cluster.run_query(*SHORT_QUERY))
        finally:
            for client in clients:
                client.kill()
                client.wait()
    slowest = max(results, key=lambda result: result["seconds"])
    print(f"observed: alone {describe_result(alone)}")
    print(f"observed: the slowest of {len(results) - 1} beside the span queries {describe_result(slowest)}")
    return slowest["seconds"] > 2


run_main(reproduce)
