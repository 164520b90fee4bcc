"""1921. A query that times out while it waits for a decoder makes an intact xz archive `unreadable` for other users'
queries.

One user counts lines, three at a time. Another runs short searches that reach their timeout. --control lets those
finish.
"""

# needs: xz
# varies: race

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from limit_cluster import Cluster, describe_result, format_time, format_trace_id, run_main

FILE_COUNT, LINE_COUNT, DURATION_SECONDS = 8, 40_000, 15


def reproduce(is_control):
    with Cluster(["node"], ["alice", "bob"], defaults="limits.scan_threads = 8") as cluster:
        start = time.time() - 1800
        for file_index in range(FILE_COUNT):
            path = cluster.get_log_path("node", f"app.log.{FILE_COUNT - file_index}")
            stamp = format_time(start + 100 * file_index)[:19]
            with open(path, "w") as file:
                file.writelines(
                    f'{{"time":"{stamp}.{index:06d}Z","msg":"served",'
                    f'"trace_id":"{format_trace_id(file_index * LINE_COUNT + index)}",'
                    f'"padding":"{"x" * 100}","n":{index}}}\n'
                    for index in range(LINE_COUNT)
                )
            # The dictionary of the default level, with the speed of level 0.
            subprocess.run(["xz", "--lzma2=preset=0,dict=8MiB", path], check=True)
        cluster.start_agents()
        cluster.wait_until_indexed()
        end_time, results, failures = time.time() + DURATION_SECONDS, [], []

        def run_client(index):
            while time.time() < end_time and not failures:
                if index >= 3:
                    cluster.run_query(
                        "search", '~"n.:[0-9]*77}"', "--timeout", "60s" if is_control else "50ms", user="bob"
                    )
                    continue
                result = cluster.run_query("search", '~"n.:[0-9]*77}"', user="alice")
                results.append(result)
                failures.extend(
                    [result] * (result["exit_code"] != 0 or result["count"]["total"] != FILE_COUNT * LINE_COUNT // 100)
                )

        with ThreadPoolExecutor(6) as executor:
            list(executor.map(run_client, range(6)))
    details = {
        gap.get("detail")
        for result in failures
        for gap in result["coverage"]["nodes"][0]["gaps"]
        if gap["reason"] == "unreadable"
    }
    print(
        f"observed: {len(failures)} of {len(results)} searches with the default timeout are incomplete",
        *details,
        *map(describe_result, failures[:1]),
    )
    return bool(failures)


run_main(reproduce)
