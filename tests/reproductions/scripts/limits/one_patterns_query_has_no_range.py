"""2879. One `patterns` query on an idle node covers nothing at half of its time, although a shorter timeout has rows.

The node logs 90,000 user names. The first slice's CPU time is estimated about 30 times too low, so it is the whole
window unless the timeout is under 16 times that estimate. --control logs 100 names.
"""

# seconds: 30
# varies: latency

import time

from limit_cluster import Cluster, describe_result, format_time, format_word, run_main

SECOND_COUNT, LINES_PER_SECOND = 3000, 200


def reproduce(is_control):
    start, name_count = time.time() - 3300, 100 if is_control else 90_000
    names = [f"zz{format_word(index)}" for index in range(name_count)]
    with Cluster(["a"], defaults="limits.scan_threads = 1") as cluster:
        with open(cluster.get_log_path("a"), "w") as file:
            for second in range(SECOND_COUNT):
                prefix = f"{format_time(start + second)} INFO user"
                numbers = range(second * LINES_PER_SECOND, (second + 1) * LINES_PER_SECOND)
                file.write("".join(f"{prefix} {names[it % name_count]} logged in host=a\n" for it in numbers))
        cluster.start_agents()
        cluster.wait_until_indexed()
        full_result = cluster.run_query("patterns")
        if full_result["exit_code"] != 0:
            raise RuntimeError(f"the query is not complete: {describe_result(full_result)}")
        has_empty_result = False
        for share in [0.1, 0.3, 0.4, 0.5, 0.6, 0.7]:
            timeout = f"{max(100, round(full_result['seconds'] * share * 1000))}ms"
            result = cluster.run_query("patterns", "--timeout", timeout)
            print(f"observed: with --timeout {timeout}: {describe_result(result)}")
            has_empty_result |= result["count"]["total"] == 0
    return has_empty_result


run_main(reproduce)
