"""Runs the manual's recipes and other broad queries on a fleet, alone or six at once, and checks each answer.

An answer passes if it is complete, or if it is truncated and equals a rerun on the ranges that it states.
"""

import argparse
import json
import shlex
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from server import format_time

RECIPES_PATH = Path(__file__).parents[3] / "docs/guide/recipes.md"
BROAD_QUERIES = [
    "traces '{service:gateway}' -n 0",
    "traces '{tenant:t-3}'",
    "traces '{service:gateway status:5xx}' --by first_error.service",
    "graph",
    "traces '{service:gateway} then {level:error}'",
    "traces '{service:checkout} > {service:payment level:warn}'",
    "traces '{service:gateway}' --reverse --sort duration --list -n 10",
    "patterns",
]
CONCURRENT_QUERY_COUNT = 6
MIN_RANGE_SECONDS = {1: 300, CONCURRENT_QUERY_COUNT: 60}
# A rerun sees the same lines only if the window has ended, and absences in it have settled.
WINDOW_END_LAG_SECONDS = 45
RERUN_TIMEOUT = "2m"
EXPECTED_GAP_REASONS = {"budget", "deadline", "before_oldest_log"}

Summary = dict[str, Any]


def remove_option(words: list[str], option: str) -> list[str]:
    if option not in words:
        return words
    index = words.index(option)
    return words[:index] + words[index + 2 :]


def list_queries() -> list[list[str]]:
    lines = RECIPES_PATH.read_text().splitlines()
    recipes = [shlex.split(line)[1:] for line in lines if line.startswith("insitu ")]
    queries = [shlex.split(query) for query in BROAD_QUERIES]
    return queries + [
        [word for word in remove_option(remove_option(words, ">"), "--output") if word != "--explain"]
        for words in recipes
        if words not in queries and not {"--follow", "--from", "status"} & set(words)
    ]


def run_query(words: list[str], config: Path) -> Summary:
    command = ["insitu", *words, "--output=ndjson", f"--config={config}"]
    start = time.monotonic()
    last_line = b"{}"
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        for line in process.stdout or []:
            last_line = line
    summary: Summary = json.loads(last_line)
    return summary | {"seconds": time.monotonic() - start, "exit_code": process.returncode}


def group_nodes_by_range(summary: Summary) -> dict[tuple[str, str], list[str]]:
    groups = defaultdict(list)
    for node in summary["coverage"]["nodes"]:
        for covered in node["ranges"]:
            groups[covered["from"], covered["to"]].append(node["node"])
    return groups


def count_in_stated_ranges(words: list[str], summary: Summary, config: Path) -> int | None:
    """Returns None if a rerun has a gap. A join has one range, and a search has one for each node."""
    groups = group_nodes_by_range(summary)
    words = remove_option(remove_option(remove_option(words, "--since"), "--until"), "--nodes")
    total = 0
    for (since, until), nodes in groups.items():
        options = [f"--since={since}", f"--until={until}", f"--timeout={RERUN_TIMEOUT}"]
        if len(groups) > 1:
            options.append("--nodes=" + " or ".join(f"node:{node}" for node in nodes))
        rerun = run_query(words + options, config)
        if "coverage" not in rerun or any(node["gaps"] for node in rerun["coverage"]["nodes"]):
            return None
        total += rerun["count"]["total"]
    return total


def measure_shortest_range(summary: Summary) -> float:
    def parse_time(text: str) -> float:
        return datetime.fromisoformat(text).timestamp()

    return min(
        sum(parse_time(covered["to"]) - parse_time(covered["from"]) for covered in node["ranges"])
        for node in summary["coverage"]["nodes"]
        if node["ranges"] or node["gaps"]
    )


def find_problem(words: list[str], summary: Summary, config: Path, concurrency: int) -> str | None:
    if "coverage" not in summary:
        return f"exit code {summary['exit_code']} without a summary"
    if summary["status"] == "complete":
        return None
    nodes = summary["coverage"]["nodes"]
    if missing_count := sum(node["status"] == "missing" for node in nodes):
        return f"{missing_count} nodes are missing"
    if reasons := {gap["reason"] for node in nodes for gap in node["gaps"]} - EXPECTED_GAP_REASONS:
        return f"gaps: {sorted(reasons)}"
    if (seconds := measure_shortest_range(summary)) < MIN_RANGE_SECONDS[concurrency]:
        return f"a node covers only {seconds:.0f} s"
    if (total := count_in_stated_ranges(words, summary, config)) != summary["count"]["total"]:
        return f"the count of a rerun is {total}"
    return None


def format_row(words: list[str], summary: Summary, problem: str | None) -> str:
    stats = summary.get("stats", {})
    cells = [
        f"`{shlex.join(remove_option(words, '--until'))}`",
        f"{summary['seconds']:.1f}",
        f"{summary.get('status')} {summary.get('reason', '')}".strip(),
        f"{summary.get('count', {}).get('total')}",
        f"{measure_shortest_range(summary) if 'coverage' in summary else 0:.0f}",
        *(f"{stats.get(name, 0) / 1e6:.0f}" for name in ["network_bytes", "max_node_bytes", "log_bytes_read"]),
        problem or "",
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleet", type=Path, required=True, help="the output of plan.py")
    parser.add_argument("--concurrency", type=int, choices=MIN_RANGE_SECONDS, default=1)
    parser.add_argument("--only", type=int, nargs="+", help="the indexes of the queries to run")
    parser.add_argument("--records", type=Path, required=True, help="a file to which each summary is appended")
    arguments = parser.parse_args()
    concurrency = arguments.concurrency
    queries = list_queries()
    queries = [queries[index] for index in arguments.only or range(len(queries))]
    configs = [arguments.fleet / f"cluster/users/user-{number}/client.toml" for number in range(concurrency)]
    print("| Query | Seconds | Status | Count | Range (s) | MB sent | MB into one node | MB of logs | Problem |")
    problem_count = 0
    for index in range(0, len(queries), concurrency):
        until = format_time(time.time() - WINDOW_END_LAG_SECONDS)
        batch = [[*words, "--until", until] for words in queries[index : index + concurrency]]
        with ThreadPoolExecutor(concurrency) as pool:
            summaries = list(pool.map(run_query, [[*words, "--explain"] for words in batch], configs))
        for words, summary in zip(batch, summaries, strict=True):
            problem = find_problem(words, summary, configs[0], concurrency)
            problem_count += problem is not None
            print(format_row(words, summary, problem), flush=True)
            with arguments.records.open("a") as records:
                records.write(json.dumps(summary | {"problem": problem, "concurrency": concurrency}) + "\n")
    if problem_count:
        raise SystemExit(f"{problem_count} of {len(queries)} answers have a problem")


if __name__ == "__main__":
    main()
