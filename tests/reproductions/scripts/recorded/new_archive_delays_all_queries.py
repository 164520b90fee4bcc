"""1128. While the agent decodes a new bzip2 archive of an indexed rotation, a search of the last minutes gets none of
the live log's lines.

The archive has 160 MB of lines from yesterday, and the search has `--timeout 1s`. It may have a gap for the archive.
The control compresses with gzip, as logrotate does by default, and must be complete.
"""

# seconds: 25
# varies: latency

import bz2
import gzip
import os
import time
from concurrent.futures import ThreadPoolExecutor

from recorded_cluster import (
    DAY,
    MILLISECOND,
    SECOND,
    Cluster,
    format_span_id,
    format_time,
    format_trace_id,
    get_past_second,
    run_main,
    set_modification_time,
)

PART_COUNT, LINES_PER_PART, LIVE_COUNT = 40, 25_000, 200


def check_behaviour(is_control):
    start = get_past_second(2 * DAY)

    def format_part(index):
        numbers = range(index * LINES_PER_PART, (index + 1) * LINES_PER_PART)
        return "".join(
            f"{format_time(start + number * 80 * MILLISECOND)} INFO request completed "
            f"path=/orders/{number * 7919 % 1_000_003} status=200 bytes={number % 9973} "
            f"trace_id={format_trace_id(number)} span_id={format_span_id(number)}\n"
            for number in numbers
        ).encode()

    parts = [format_part(index) for index in range(PART_COUNT)]
    with ThreadPoolExecutor(4) as executor:
        archive = gzip.compress(b"".join(parts), 1) if is_control else b"".join(executor.map(bz2.compress, parts))
    with Cluster(["shop-1"]) as cluster:
        rotation_path, staging_path = cluster.get_log_path("shop-1", "app.log.1"), f"{cluster.root}/archive"
        for path, chunks in [(rotation_path, parts), (staging_path, [archive])]:
            with open(path, "wb") as file:
                file.writelines(chunks)
            set_modification_time(path, start + PART_COUNT * LINES_PER_PART * 80 * MILLISECOND)
        cluster.append_lines(
            "shop-1",
            [
                f"{format_time(get_past_second((LIVE_COUNT - number) * SECOND))} ERROR charge failed order={number}"
                for number in range(LIVE_COUNT)
            ],
        )
        cluster.start_agents()
        os.rename(staging_path, rotation_path + (".gz" if is_control else ".bz2"))
        os.remove(rotation_path)
        results, begin_seconds = [], time.monotonic()
        while not results or not results[-1].is_exact and time.monotonic() < begin_seconds + 40:
            results.append(
                cluster.run_query(
                    "search", "failed", "--since", "10m", "--limit", "1000", "--timeout", "20s" if is_control else "1s"
                )
            )
            time.sleep(0.1)
        elapsed_seconds = time.monotonic() - begin_seconds
    failures = [result for result in results if len(result.select_records("line")) != LIVE_COUNT]
    return not failures and (not is_control or results[0].is_exact), (
        f"{len(failures)} of {len(results)} searches in {elapsed_seconds:.1f} s lack the {LIVE_COUNT} lines of "
        f"the live log; the first has count {results[0].describe_count()}"
    )


run_main(check_behaviour)
