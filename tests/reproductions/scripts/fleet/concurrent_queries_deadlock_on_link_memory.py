"""1683. Two broad queries each hold the link memory of one proxy node, and wait for that of the other.

The deadlock needs the two nodes to receive the queries in opposite orders, so each node coordinates one query, and the
script repeats the pair up to MAX_ROUND_COUNT times. --control runs the same queries sequentially.
Three nodes with default settings. Needs 4 GB of disk.
"""

# needs: full-size
# varies: latency

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_fleet import IS_CONTROL, generate_logs, run_query, run_reproduction, start_fleet

PROXY_NODES = ["gateway-1", "gateway-2"]
MAX_ROUND_COUNT = 50
# The limit on a concurrent query's duration, as a multiple of the sum of both queries' durations alone.
MAX_SLOWDOWN_FACTOR = 5


def generate_fleet_logs(root: Path) -> None:
    generate_logs(root, "--nodes=128", "--only=0-1", "--history=1h", "--rotate=1000d")
    for node in PROXY_NODES:
        (root / "logs" / node / "access.log").unlink()
    # A query links request IDs only if some node logs them beside trace IDs.
    generate_logs(root / "backend", "--nodes=128", "--only=7", "--history=1m", "--rotate=1000d")
    (root / "backend/logs/checkout-1").rename(root / "logs/checkout-1")


def run_query_pair(root: Path, thread_count: int) -> list[dict]:
    """Returns the summaries. A `thread_count` of 1 runs the queries sequentially."""

    def count_traces(coordinator: str) -> dict:
        options = ["--since=3h", "--stall-timeout=20s", "--timeout=200s", f"--coordinator={coordinator}"]
        return run_query(root, "traces", "{service:gateway}", "-n", "0", *options)[-1]

    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(count_traces, PROXY_NODES))


def get_elapsed_seconds(summary: dict) -> float:
    return summary["stats"]["elapsed_ms"] / 1000


def reproduce(root: Path) -> tuple[bool, str]:
    generate_fleet_logs(root)
    with start_fleet(root):
        baseline = run_query_pair(root, thread_count=1)
        expected_count = baseline[0]["count"]["total"]
        assert expected_count > 2_000_000, f"expected_count={expected_count} is too low to fill the link memory"
        assert all(summary["status"] == "complete" for summary in baseline), [
            summary.get("reason") for summary in baseline
        ]
        baseline_seconds = sum(map(get_elapsed_seconds, baseline))
        for round_number in range(1, MAX_ROUND_COUNT + 1):
            summaries = run_query_pair(root, thread_count=1 if IS_CONTROL else 2)
            max_seconds = max(map(get_elapsed_seconds, summaries))
            if max_seconds > MAX_SLOWDOWN_FACTOR * baseline_seconds:
                # The machine's load may have risen since the first measurement.
                baseline_seconds = max(
                    baseline_seconds, sum(map(get_elapsed_seconds, run_query_pair(root, thread_count=1)))
                )
            results = [(summary["status"], summary["count"]["total"]) for summary in summaries]
            if set(results) != {("complete", expected_count)} or max_seconds > MAX_SLOWDOWN_FACTOR * baseline_seconds:
                reasons = sorted({summary["reason"] for summary in summaries if summary.get("reason")})
                return False, (
                    f"round {round_number}: {results} after {max_seconds:.1f} s, with the reasons {reasons}; "
                    f"sequentially both are complete with {expected_count} traces in {baseline_seconds:.1f} s in total"
                )
    return (
        True,
        (
            f"both queries were complete in {MAX_ROUND_COUNT} rounds, within {MAX_SLOWDOWN_FACTOR} times their "
            f"{baseline_seconds:.1f} s alone"
        ),
    )


run_reproduction(reproduce)
