"""2126. The percentiles of a week by the minute show thousands of busy minutes as empty, and do not mark those rows.

Every minute has 150 requests. --control has `--step 10m`.
"""

import random
import time

from limit_cluster import Cluster, describe_result, format_time, run_main

MINUTE_COUNT, LINES_PER_MINUTE = 7 * 24 * 60, 150


def reproduce(is_control):
    generator = random.Random(1)
    with Cluster(["gateway"]) as cluster:
        start = (int(time.time()) // 600 - 1) * 600 - MINUTE_COUNT * 60
        with open(cluster.get_log_path("gateway"), "w") as file:
            for minute in range(MINUTE_COUNT):
                prefix = f'{{"time":"{format_time(start + minute * 60)}","duration_ms":'
                durations = (generator.lognormvariate(4, 1.2) for _ in range(LINES_PER_MINUTE))
                file.write("".join(f"{prefix}{duration:.1f}}}\n" for duration in durations))
        cluster.start_agents()
        cluster.wait_until_indexed()
        window = ["--since", format_time(start), "--until", format_time(start + MINUTE_COUNT * 60)]
        step = "10m" if is_control else "1m"
        result = cluster.collect_records("stats", "--value", "duration_ms", "--step", step, *window)
    empty_rows = [row for row in result["records"] if row["count"] == 0 and not row["partial"]]
    print(f"observed: {len(empty_rows)} rows have the count 0 and are not partial; {describe_result(result)}")
    return bool(empty_rows)


run_main(reproduce)
