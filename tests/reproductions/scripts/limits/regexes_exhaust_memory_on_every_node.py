"""1488. Compiled regexes are outside `limits.query_memory`: a search within the documented limits takes over 100 MB on
every node.

24 concurrent searches, each for 16 kinds of 64-character tokens. With `--control`, the regexes have `[0-9A-Za-z_]` in
place of `\\w`.
"""

# seconds: 15
# varies: memory

import random
import time

from limit_cluster import ACCEPTED_PEAK_MB, Cluster, format_event, run_main

QUERY_COUNT, REGEX_COUNT, LINES_PER_NODE = 24, 16, 100_000


def reproduce(is_control):
    with Cluster(["n0", "n1"], defaults="limits.scan_threads = 2") as cluster:
        start, generator = time.time() - 1800, random.Random(1)
        for name in cluster.node_names:
            with open(cluster.get_log_path(name), "w") as file:
                file.writelines(
                    format_event(start + index / 100, level="info", msg="token " + generator.randbytes(60).hex())
                    for index in range(LINES_PER_NODE)
                )
        cluster.start_agents()
        cluster.wait_until_indexed()
        character_class = "[0-9A-Za-z_]" if is_control else r"\w"
        query = " or ".join(f'~"x{index}{character_class}{{64}}"' for index in range(REGEX_COUNT))
        results = cluster.run_concurrent_queries(
            QUERY_COUNT, "search", query, "--coordinator", "n0", "--timeout", "20s", timeout=60
        )
        peaks_mb = cluster.list_peaks_mb()
    print(
        f"expected: queries that wait, or are rejected, refused or truncated, and no agent over {ACCEPTED_PEAK_MB} MB"
    )
    print(f"observed: peaks {peaks_mb} MB, statuses {sorted({str(result.get('status')) for result in results})}")
    return max(peaks_mb) > ACCEPTED_PEAK_MB


run_main(reproduce)
