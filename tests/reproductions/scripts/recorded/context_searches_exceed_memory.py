"""1425. 16 concurrent searches with `-C 1000` on 1,000 logs take an agent past the documented 256 MB.

The control has `-C 3`, and all its results must be complete.
"""

# needs: full-size
# seconds: 400
# varies: memory

from collections import deque
from concurrent.futures import ThreadPoolExecutor

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    Result,
    format_span_id,
    format_time,
    get_past_second,
    run_main,
)

FILE_COUNT, LINES_PER_FILE, QUERY_COUNT, PEAK_LIMIT_BYTES = 1000, 1100, 16, 256 << 20


def read_summary(client):
    chunks = deque(iter(lambda: client.stdout.read(1 << 20), b""), maxlen=3)
    return Result(b"".join(chunks).splitlines()[-1], client.wait())


def check_behaviour(is_control):
    with Cluster(["shared-1"]) as cluster:
        start = get_past_second(50 * MINUTE)
        for index in range(FILE_COUNT):
            cluster.append_lines(
                "shared-1",
                [
                    f"{format_time(start + number * 2 * SECOND + index * MILLISECOND)} "
                    f"{'ERROR charge failed' if number == LINES_PER_FILE - 50 else 'INFO request completed'} "
                    f"order={number}"
                    for number in range(LINES_PER_FILE)
                ],
                f"tenant-{format_span_id(index)}.log",
            )
        cluster.start_agents()
        clients = [
            cluster.start_command("search", "failed", "-C", "3" if is_control else "1000", "--limit", "all")
            for _ in range(QUERY_COUNT)
        ]
        with ThreadPoolExecutor(QUERY_COUNT) as executor:
            results = list(executor.map(read_summary, clients))
        peak_bytes = cluster.read_memory_bytes("shared-1", "VmHWM")
    exact_count = sum(result.is_exact and result.count["total"] == FILE_COUNT for result in results)
    return peak_bytes <= PEAK_LIMIT_BYTES and (not is_control or exact_count == QUERY_COUNT), (
        f"the agent's peak resident size is {peak_bytes >> 20} MiB, against 256; {exact_count} of {QUERY_COUNT} "
        f"results are complete"
    )


run_main(check_behaviour)
