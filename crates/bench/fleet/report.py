"""Prints where the time of a stage's queries went, from the files of `server.py stage` and the client's records."""

import argparse
import json
import lzma
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

from plan import Plan
from timings import TICKS_PER_SECOND

PARTS = ["request in transit", "computing", "run queue", "disk", "other wait on the node", "reply in transit", "done"]
MAX_START_DELAY_SECONDS = 9.0


@dataclass
class Call:
    """Times are in seconds, on the client's clock."""

    operator: int
    start: float
    elapsed: float
    cpu: float
    run_queue: float
    disk: float


@dataclass
class Round:
    name: str
    operator: int | None
    start: float
    end: float
    arrivals: dict[int, float]


@dataclass
class Query:
    coordinator: int
    user: str
    rounds: list[Round] = field(default_factory=list)
    due: float = 0.0
    useful_ms: float = float("inf")


def get_percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else float("nan")


def format_percentiles(values: list[float]) -> str:
    return " / ".join(f"{1e3 * get_percentile(values, share):.0f}" for share in (0.5, 0.99))


def convert_time(server: dict[str, Any], local_time: float) -> float:
    """Interpolates between the clock's two measurements."""
    offsets: list[list[float]] = [offset for offset in server["offsets"] if offset] or [[0.0, 0.0]]
    (first_time, first), (last_time, last) = offsets[0], offsets[-1]
    return local_time - first - (last - first) * (local_time - first_time) / max(1.0, last_time - first_time)


class Stage:
    def __init__(self, plan: Plan, paths: list[Path], records: Path, has_faults: bool) -> None:
        self.plan = plan
        self.sick = set(plan.list_faulty_nodes() + plan.list_slow_nodes()) if has_faults else set()
        self.servers = {
            server["node"]: server for server in (json.loads(lzma.decompress(path.read_bytes())) for path in paths)
        }
        self.calls: dict[tuple[str, int], list[Call]] = defaultdict(list)
        candidates: dict[str, Query] = {}
        for node, server in self.servers.items():
            for query_id, operator, *ticks in zip(*server["calls"], strict=True):
                start, *times = (value / TICKS_PER_SECOND for value in ticks)
                self.calls[query_id, node].append(Call(operator, convert_time(server, server["since"] + start), *times))
            for span in server["rounds"]:
                end = convert_time(server, span["end"])
                start = end - span["elapsed_ms"] / 1e3
                arrivals = {sender: start + micros / 1e6 for micros, senders in span["replies"] for sender in senders}
                query = candidates.setdefault(span["query_id"], Query(node, span["user"]))
                query.rounds.append(Round(span["round"], span.get("operator"), start, end, arrivals))
        self.queries: dict[str, Query] = {}
        self.records = [json.loads(line) for line in records.read_text().splitlines()]
        for record in self.records:
            self.match_record(record, candidates)

    def match_record(self, record: dict[str, Any], candidates: dict[str, Query]) -> None:
        """A user's queries are 10 s apart. Of a query that the client hedged, the one with the first result counts."""
        due = datetime.fromisoformat(record["due_time"]).timestamp()
        matches = [
            (query.rounds[0].end, query_id)
            for query_id, query in candidates.items()
            if query.user == f"user-{record['user']}" and -0.1 < query.rounds[0].start - due < MAX_START_DELAY_SECONDS
        ]
        if matches:
            query = self.queries.setdefault(min(matches)[1], candidates.pop(min(matches)[1]))
            query.due, query.useful_ms = due, record["useful_ms"] or float("inf")
            query.rounds = [round for round in query.rounds if round.end <= due + query.useful_ms / 1e3 + 0.005]

    def split_time(self, query_id: str, node: int, round: Round, limit: float) -> list[float] | None:
        """The time of `node` in each of `PARTS`, from the round's start until `limit`."""
        calls = [call for call in self.calls[query_id, node] if call.operator == round.operator]
        if not calls:
            return None
        call = min(calls, key=lambda call: abs(call.start - round.start))
        arrival = min(round.arrivals[node], limit)
        start, end = (min(max(time, round.start), arrival) for time in (call.start, call.start + call.elapsed))
        times = [call.cpu, call.run_queue, call.disk]
        scale = (end - start) / max(call.elapsed, sum(times), 1e-9)
        times = [time * scale for time in times]
        return [start - round.start, *times, end - start - sum(times), arrival - end, limit - arrival]

    def print_phases(self, queries: dict[str, Query]) -> None:
        phases: dict[str, list[float]] = defaultdict(list)
        for query in queries.values():
            durations: dict[str, float] = defaultdict(float)
            durations["client to the first round"] = query.rounds[0].start - query.due
            for round in query.rounds:
                durations[f"{round.name} rounds"] += round.end - round.start
            durations["last round to the client"] = query.due + query.useful_ms / 1e3 - query.rounds[-1].end
            durations["between rounds"] = query.useful_ms / 1e3 - sum(durations.values())
            durations["useful answer"] = query.useful_ms / 1e3
            for name, duration in durations.items():
                phases[name].append(duration)
        for name, values in phases.items():
            mean_ms = 1e3 * sum(values) / len(queries)
            print(f"  {name}: {format_percentiles(values)} ms; mean {mean_ms:.0f} ({len(values)} queries)")

    def print_round(self, rounds: dict[str, Round]) -> None:
        milestones: dict[str, list[float]] = defaultdict(list)
        shares, last_shares, last_roles = [], [], Counter[str]()
        for query_id, round in rounds.items():
            healthy = sorted((time, node) for node, time in round.arrivals.items() if node not in self.sick)
            if not healthy:
                continue
            times = [time - round.start for time, _ in healthy]
            for name, share in [("half", 0.5), ("90%", 0.9), ("last", 1.0)]:
                milestones[name].append(get_percentile(times, share))
            milestones["round's end"].append(round.end - round.start)
            limit = round.start + get_percentile(times, 0.9)
            shares += [split for _, node in healthy if (split := self.split_time(query_id, node, round, limit))]
            # A merged reply has waited for the node that finished last.
            last_time = healthy[-1][0]
            splits = [
                (self.split_time(query_id, node, round, last_time), node) for time, node in healthy if time == last_time
            ]
            if known := [(split[-2], split, node) for split, node in splits if split]:
                _, split, node = min(known)
                last_shares.append(split)
                last_roles[self.plan.describe_role(node)] += 1
        median_node_count = get_percentile([len(round.arrivals) for round in rounds.values()], 0.5)
        print(f"    {len(rounds)} rounds of {median_node_count} nodes;", end=" ")
        print("; ".join(f"{name} {format_percentiles(values)}" for name, values in milestones.items()))
        for label, splits_by_node in [("all nodes until 90%", shares), ("the last node", last_shares)]:
            means = [
                f"{name} {1e3 * fmean(values):.1f}"
                for name, values in zip(PARTS, zip(*splits_by_node, strict=False), strict=False)
            ]
            print(f"    {label}, mean ms: {', '.join(means)}")
        print(f"    the last node was: {dict(last_roles.most_common())}")

    def print_queries(self, label: str, queries: dict[str, Query]) -> None:
        print(f"{label} ({len(queries)} queries; p50 / p99 in ms)")
        self.print_phases(queries)
        rounds_by_kind: dict[tuple[str, int | None, int], dict[str, Round]] = defaultdict(dict)
        for query_id, query in queries.items():
            counts = Counter[int | None]()
            for round in query.rounds:
                counts[round.operator] += 1
                rounds_by_kind[round.name, round.operator, counts[round.operator]][query_id] = round
        for (name, operator, number), rounds in rounds_by_kind.items():
            if operator is not None and number <= 2:
                print(f"  {name} round {number}, operator {operator}")
                self.print_round(rounds)

    def print_usage(self) -> None:
        print(
            "by role, the mean for each query: CPU in ms, TCP segments, and calls by operator; the highest peak in MB"
        )
        servers_by_role = defaultdict(list)
        for node, server in self.servers.items():
            servers_by_role[self.plan.describe_role(node)].append(server)
        for role, servers in sorted(servers_by_role.items()):
            totals: dict[str, float] = defaultdict(float)
            for server in servers:
                before, after = server["counters"]
                for name, value in after.items():
                    totals[name] += (value - before.get(name, 0)) * (1 if name.startswith("tcp") else 1e3)
                for name, count in server["event_counts"].items():
                    totals[name] += count
            del totals["peak_bytes"]
            means = {name: total / len(servers) / len(self.records) for name, total in totals.items()}
            peak = max(server["counters"][1]["peak_bytes"] for server in servers) / 1e6
            text = ", ".join(f"{name} {mean:.1f}" for name, mean in means.items() if abs(mean) >= 0.05)
            print(f"  {role} ({len(servers)}): {peak:.0f} MB; {text}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleet", type=Path, required=True, help="the output of plan.py")
    parser.add_argument("--records", type=Path, required=True, help="the file of `client.py --records`")
    parser.add_argument("--incident", action="store_true", help="leave the sick nodes out of the rounds' figures")
    parser.add_argument("paths", type=Path, nargs="+", help="each server's output")
    arguments = parser.parse_args()
    stage = Stage(Plan.load(arguments.fleet), arguments.paths, arguments.records, arguments.incident)
    queries = [item for item in stage.queries.items() if item[1].useful_ms < float("inf") and item[1].rounds]
    queries.sort(key=lambda item: item[1].useful_ms)
    print(
        f"{len(stage.servers)} servers; {len(queries)} of {len(stage.records)} queries have a useful answer and rounds"
    )
    stage.print_queries("All", dict(queries))
    stage.print_queries("The slowest 5%", dict(queries[len(queries) * 95 // 100 :]))
    stage.print_usage()


if __name__ == "__main__":
    main()
