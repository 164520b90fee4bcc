"""1484. `patterns` reads the examples of up to 500 rows in one round and sends them in one message, whatever their
size.

100 kinds of errors each log a payload of 3 MB. With `--control`, the same logs are read by `search`, which pages by
bytes.
"""

# seconds: 50
# varies: memory

import random
import time

from limit_cluster import (
    ACCEPTED_PEAK_MB,
    UNIT_MEMORY_MAX_MB,
    Cluster,
    describe_result,
    format_event,
    format_word,
    run_main,
)

TEMPLATE_COUNT, PAYLOAD_BYTES = 100, 3_000_000


def reproduce(is_control):
    with Cluster(["n0", "n1", "n2", "n3"], memory_cap_mb=UNIT_MEMORY_MAX_MB) as cluster:
        start, generator = time.time() - 1800, random.Random(1)
        for index in range(TEMPLATE_COUNT):
            message = f"{format_word(index)} {format_word(index * 7 + 3)} failed {format_word(index * 11)}"
            with open(cluster.get_log_path(cluster.node_names[index % 4]), "a") as file:
                file.write(
                    format_event(
                        start + index, level="error", msg=message, payload=generator.randbytes(PAYLOAD_BYTES // 2).hex()
                    )
                )
        cluster.start_agents()
        cluster.wait_until_indexed()
        result = cluster.run_query(
            "search" if is_control else "patterns", "level:error", "--timeout", "20s", timeout=80
        )
        peaks_mb, killed_names = cluster.list_peaks_mb(), sorted(cluster.capped_mb)
    print(f"expected: {TEMPLATE_COUNT} rows or a truncated result, and no agent over {ACCEPTED_PEAK_MB} MB")
    print(
        f"observed: peaks {peaks_mb} MB, killed at {UNIT_MEMORY_MAX_MB} MB: {killed_names}; "
        f"{describe_result(result)[:300]!r}"
    )
    has_answer = result.get("status") == "truncated" or (
        result.get("status") == "complete" and result["record_count"] == TEMPLATE_COUNT
    )
    return max(peaks_mb) > ACCEPTED_PEAK_MB or not has_answer


run_main(reproduce)
