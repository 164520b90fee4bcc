"""2122. One user's large `stats` keep another user's short `stats` from starting until its timeout.

The short query has the durations of 6,000 errors by tenant and minute, and takes milliseconds.
--control runs as many scans of the same lines, with few groups.
"""

# seconds: 25
# varies: latency

import subprocess
import time

from limit_cluster import Cluster, describe_result, format_time, format_trace_id, run_main

SECOND_COUNT, LINES_PER_SECOND, BROAD_QUERY_COUNT = 3000, 700, 8
SHORT_QUERY = ["stats", "level:error", "--by", "tenant", "--step", "1m", "--value", "duration_ms", "--timeout", "5s"]


def write_log(path):
    start = time.time() - 3300
    with open(path, "w") as file:
        for second in range(SECOND_COUNT):
            prefix = f'{{"time":"{format_time(start + second)}",'
            for number in range(second * LINES_PER_SECOND, (second + 1) * LINES_PER_SECOND):
                level = "info" if number % 350 else "error"
                file.write(
                    f'{prefix}"level":"{level}","tenant":"t-{number % 199}","user":"u-{number % 500009}",'
                    f'"duration_ms":{number % 977},"trace_id":"{format_trace_id(number)}"}}\n'
                )


def reproduce(is_control):
    with Cluster(["gateway"], user_names=["analyst"], defaults="limits.scan_threads = 1") as cluster:
        write_log(cluster.get_log_path("gateway"))
        cluster.start_agents()
        cluster.wait_until_indexed()
        alone = cluster.run_query(*SHORT_QUERY)
        grouping = ["--by", "level", "--distinct", "trace_id"] if is_control else ["--by", "user"]
        broad_query = ["stats", *grouping, "--value", "duration_ms", "--sort", "p99", "--top", "5"]
        command = cluster.build_command(*broad_query, user="analyst")
        clients = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for _ in range(BROAD_QUERY_COUNT)]
        try:
            time.sleep(1)
            loaded = cluster.run_query(*SHORT_QUERY)
            running_count = sum(client.poll() is None for client in clients)
        finally:
            for client in clients:
                client.kill()
                client.wait()
    print(f"observed: alone {describe_result(alone)}")
    print(f"observed: beside {running_count} queries of another user {describe_result(loaded)}")
    if alone["exit_code"] != 0:
        raise RuntimeError("the short query is not complete without load")
    return loaded["exit_code"] != 0 or loaded["seconds"] > 2


run_main(reproduce)
