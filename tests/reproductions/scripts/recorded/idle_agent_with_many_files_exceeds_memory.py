"""1425. An idle agent with 7,000 indexed logs has more than the documented 64 MB resident.

The control has the same lines in 200 logs.
"""

# seconds: 55
# varies: memory

import time

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_past_second,
    run_main,
)

LINE_COUNT, IDLE_LIMIT_BYTES = 350_000, 64 << 20


def check_behaviour(is_control):
    file_count = 200 if is_control else 7000
    with Cluster(["shared-1"]) as cluster:
        start = get_past_second(50 * MINUTE)
        for index in range(file_count):
            cluster.append_lines(
                "shared-1",
                [
                    format_event(
                        start + number * 8 * MILLISECOND,
                        "shop",
                        "request completed",
                        trace_id=format_trace_id(number),
                        status=200,
                    )
                    for number in range(index, LINE_COUNT, file_count)
                ],
                f"tenant-{format_span_id(index)}.log",
            )
        cluster.start_agents()
        result, samples = cluster.run_query("stats", "completed"), []
        while len(samples) < 45 and min(samples, default=IDLE_LIMIT_BYTES + 1) > IDLE_LIMIT_BYTES:
            time.sleep(1)
            samples.append(cluster.read_memory_bytes("shared-1", "VmRSS"))
        anonymous_bytes = cluster.read_memory_bytes("shared-1", "RssAnon")
    return min(samples) <= IDLE_LIMIT_BYTES and result.is_exact and result.count["total"] == LINE_COUNT, (
        f"with {file_count} logs, the least resident size in {len(samples)} idle seconds is "
        f"{min(samples) >> 20} MiB ({anonymous_bytes >> 20} anonymous), against 64; count {result.describe_count()}"
    )


run_main(check_behaviour)
