"""1682. A span query that has half of the time that it needs returns nothing, and names every healthy node missing.

The manual promises a `truncated` result that is exact from a later `since`. --control gives it enough time. Needs 6 GB
of disk. The agents share two CPUs, so that the processor bounds the query as it does on one-core hosts.
"""

# needs: full-size
# varies: latency

import os
from pathlib import Path

from local_fleet import IS_CONTROL, generate_logs, run_query, run_reproduction, start_fleet

CPU_COUNT = 2
MIN_COUNT_SHARE = 0.05
QUERIES = [
    ["traces", '{"checkout started"}', "--sort=duration", "-n", "10"],
    ["traces", "{service:checkout} > {service:payment}", "-n", "10"],
]


def reproduce(root: Path) -> tuple[bool, str]:
    generate_logs(root, "--nodes=12", "--history=15m", "--rotate=1000d")
    observations, is_right = [], True
    with start_fleet(root):
        pass  # The index is built on all CPUs.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CPU_COUNT:])
    with start_fleet(root):
        for query in QUERIES:
            full = run_query(root, *query, "--stall-timeout=20s", "--timeout=200s")[-1]
            assert full["status"] == "complete" and full["returned"] == 10, full["status"]
            timeout_ms = int(full["stats"]["elapsed_ms"] * (20 if IS_CONTROL else 0.5))
            cut = run_query(root, *query, "--stall-timeout=20s", f"--timeout={timeout_ms}ms")[-1]
            missing_count = sum(node["status"] == "missing" for node in cut["coverage"]["nodes"])
            is_right &= cut["returned"] > 0 and missing_count == 0
            if is_right:
                since = max(node["ranges"][0]["from"] for node in cut["coverage"]["nodes"])
                rerun = run_query(root, *query, "--stall-timeout=20s", "--timeout=200s", f"--since={since}")[-1]
                is_right = cut["count"]["total"] == rerun["count"]["total"] >= MIN_COUNT_SHARE * full["count"]["total"]
            observations.append(f"{cut['returned']} results and {missing_count} missing nodes in {timeout_ms} ms")
    return is_right, "; ".join(observations)


run_reproduction(reproduce)
