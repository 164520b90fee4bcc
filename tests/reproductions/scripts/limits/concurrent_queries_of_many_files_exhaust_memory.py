"""1495. Each query takes 15 MB or more outside `limits.query_memory` on a node with 19,990 files, so 24 pattern queries
take it to 660 MB or more.

The bound is the documented one: 256 MB, 8 KiB for each file above 6,000, and 8 MiB for each query. With `--control`,
the same lines are in 200 files.
"""

# seconds: 45
# varies: memory

import time

from limit_cluster import Cluster, format_event, format_trace_id, format_word, run_main

FILE_COUNT, LINES_PER_FILE, QUERY_COUNT = 19_990, 20, 24
USER_NAMES = [f"user{index}" for index in range(8)]
DOCUMENTED_PEAK_MB = 256 + (FILE_COUNT - 6_000) * 8 // 1024 + 8 * QUERY_COUNT


def reproduce(is_control):
    with Cluster(["n0", "n1"], USER_NAMES, defaults="limits.scan_threads = 2") as cluster:
        start = time.time() - 1800
        for index in range(FILE_COUNT):
            with open(
                cluster.get_log_path("n0", f"service-{format_word(index % (200 if is_control else FILE_COUNT))}.log"),
                "a",
            ) as file:
                file.writelines(
                    format_event(
                        start + line + index / FILE_COUNT,
                        level="error" if line == 3 else "info",
                        trace_id=format_trace_id(index // 10 * LINES_PER_FILE + line),
                        msg=f"step {line}",
                    )
                    for line in range(LINES_PER_FILE)
                )
        with open(cluster.get_log_path("n1"), "w") as file:
            file.write(format_event(start, msg="started"))
        cluster.start_agents()
        cluster.wait_until_indexed()
        time.sleep(5)
        idle_mb = cluster.get_resident_mb("n0")
        results = cluster.run_concurrent_queries(
            QUERY_COUNT, "traces", "{level:error} times 10", "--timeout", "20s", user_names=USER_NAMES, timeout=80
        )
        peak_mb = cluster.get_peak_mb("n0")
    print(f"expected: at most {DOCUMENTED_PEAK_MB} MB")
    print(
        f"observed: {idle_mb} MB idle, peak {peak_mb} MB, statuses "
        f"{sorted({str(result.get('status')) for result in results})}"
    )
    return peak_mb > DOCUMENTED_PEAK_MB


run_main(reproduce)
