"""Checks the record of `run_load.py` against docs/promises.md. Usage: checker.py RECORD_DIRECTORY

Logs change while a query runs, so each answer is checked against two sets: the events that it must have, and those that
it may have. A violation's name starts with the number of its promise.
"""

import bisect
import itertools
import multiprocessing
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from history import (
    LINKED_KIND,
    NEVER,
    SECOND,
    UNDATED_KIND,
    Event,
    History,
    Json,
    Query,
    load_history,
    load_output,
    parse_time,
)
from patterns import PATTERNS, Pattern

Violation = tuple[str, str]

# A running agent has listed a line, and stored that listing, within this time.
LISTING_DELAY = 8 * SECOND
# Peers have the list of a node's files within this time.
PEER_LIST_DELAY = 65 * SECOND
# A query may name a node for this long after its fault.
RECOVERY_DELAY = 10 * SECOND
MAX_REQUEST_DURATION = 5 * SECOND
FOLLOWER_DELAY = 2 * SECOND
# The bound of 500 ms, and an allowance for measured offsets.
CLOCK_SKEW = 550_000
STATE_LOSSES = ("lose-state", "rebuild")
OUTAGES = ("pause", "hang", "kill", "restart", *STATE_LOSSES)


@dataclass
class Gap:
    since: int
    until: int
    reason: str
    round: str | None
    path: str | None
    is_hole: bool

    def has_stream_of(self, event: Event) -> bool:
        """The path may also be a directory's."""
        name = (self.path or "").rpartition("/")[2]
        return ".log" not in name or name.startswith(f"{event.stream}.")

    def is_about(self, event: Event) -> bool:
        return self.has_stream_of(event) and (event.kind == UNDATED_KIND or self.since <= event.time < self.until)


class NodeCoverage:
    def __init__(self, record: Json) -> None:
        self.status: str = record["status"]
        self.ranges = [(parse_time(it["from"]), parse_time(it["to"])) for it in record["ranges"]]
        gaps = [
            Gap(
                parse_time(it["from"]),
                parse_time(it["to"]),
                it["reason"],
                it.get("round"),
                it.get("path"),
                not it.get("complete"),
            )
            for it in record["gaps"]
            if it["reason"] != "before_oldest_log"
        ]
        self.deletions = [gap for gap in gaps if gap.reason == "deleted"]
        self.failures = [gap for gap in gaps if gap.reason != "deleted"]

    def has_counted(self, event: Event) -> bool:
        return bool(self.ranges) and not any(
            gap.round != "fetch" and self.is_in_gap(event, gap) for gap in self.failures
        )

    def has_fetched(self, event: Event) -> bool:
        return bool(self.ranges) and not any(self.is_in_gap(event, gap) for gap in self.failures)

    def is_in_gap(self, event: Event, gap: Gap) -> bool:
        """Gaps are cut to the window, so any of them may also concern the events outside the node's range."""
        return gap.is_about(event) or not any(since <= event.time < until for since, until in self.ranges)

    def has_gap_for(self, event: Event) -> bool:
        return not self.has_fetched(event) or any(gap.is_about(event) for gap in self.deletions)


class Truth:
    """The history, with its indexes."""

    def __init__(self, history: History) -> None:
        self.history, self.nodes = history, history.list_nodes()
        self.by_kind: dict[str, list[Event]] = defaultdict(list)
        self.by_trace: dict[int, list[Event]] = defaultdict(list)
        self.by_stream: dict[tuple[str, str], list[Event]] = defaultdict(list)
        for event in sorted(history.events, key=lambda it: it.time):
            self.by_kind[event.kind].append(event)
            self.by_trace[event.trace].append(event)
            self.by_stream[event.directory, event.stream].append(event)
        self.lost_events = [event for event in history.events if event.lost_by != NEVER]
        self.outages = {
            node: [it for it in history.faults if it.target == node and it.kind in OUTAGES] for node in self.nodes
        }

    def list_events(self, kind: str, since: int, until: int) -> list[Event]:
        events = self.by_kind[kind]
        start, end = (bisect.bisect_left(events, time, key=lambda it: it.time) for time in (since, until))
        return events[start:end]

    def has_outage(self, node: str, since: int, until: int, kinds: Iterable[str] = OUTAGES) -> bool:
        return any(it.kind in kinds and it.start <= until and it.end >= since for it in self.outages[node])

    def is_remembered(self, event: Event, time: int) -> bool:
        """Whether the node must know at `time` that `event` has existed, by the limits of docs/reference/files.md."""
        listed = event.written + LISTING_DELAY
        for node in self.history.readers[event.directory]:
            if event.lost_from < listed or self.has_outage(node, event.written, listed):
                return False
            for loss in self.outages[node]:
                if loss.kind in STATE_LOSSES and event.written <= loss.end and loss.start <= time:
                    since = loss.start - PEER_LIST_DELAY
                    if event.written > since or self.has_outage(node, since, loss.start - 1):
                        return False
                    if time < loss.end + RECOVERY_DELAY:
                        return False
        return True


class RevisionChecker:
    def __init__(self, truth: Truth, query: Query, records: list[Json], summary: Json) -> None:
        self.truth, self.query, self.records, self.summary = truth, query, records, summary
        self.nodes = {it["node"]: NodeCoverage(it) for it in summary["coverage"]["nodes"]}
        self.is_truncated = summary["status"] == "truncated"
        self.direction = 1 if "--reverse" in query.flags else -1
        self.violations: list[Violation] = []

    def report_if(self, evidence: object, name: str, *context: object) -> None:
        if evidence:
            sample = (len(evidence), evidence[:3]) if isinstance(evidence, list) else ()
            self.violations.append((name, " ".join(map(str, (*sample, *context)))))

    def list_readers(self, event: Event) -> list[NodeCoverage]:
        return [self.nodes[node] for node in self.truth.history.readers[event.directory]]

    def was_on_disk(self, event: Event) -> bool:
        """During the whole query."""
        return event.written < self.query.start and event.lost_from > self.query.end

    def has_existed(self, event: Event) -> bool:
        """Before the query, and the node knows that."""
        is_early = event.written < self.query.start
        return is_early and (event.lost_from > self.query.end or self.truth.is_remembered(event, self.query.end))

    def must_be_counted(self, event: Event) -> bool:
        return self.was_on_disk(event) and all(it.has_counted(event) for it in self.list_readers(event))

    def must_be_fetched(self, event: Event) -> bool:
        return self.was_on_disk(event) and all(it.has_fetched(event) for it in self.list_readers(event))

    def may_be_read(self, event: Event) -> bool:
        has_overlap = event.time < self.query.end and event.lost_by > self.query.start
        return has_overlap and any(it.status != "missing" for it in self.list_readers(event))

    def may_repeat_lines(self) -> bool:
        return any(gap.reason in ("ambiguous", "inventory") for it in self.nodes.values() for gap in it.failures)

    def list_violations(self) -> list[Violation]:
        names = sorted(it["node"] for it in self.summary["coverage"]["nodes"])
        self.report_if(names != self.truth.nodes, "1 node list", names)
        if not self.violations:
            self.check_coverage()
            self.check_deletions()
            checks = {"traces": self.check_pattern, "trace": self.check_lookup, "follow": self.check_follower}
            checks.get(self.query.command, self.check_filter)()
        return self.violations

    def check_coverage(self) -> None:
        query = self.query
        for name, node in self.nodes.items():
            is_complete = node.status == "complete"
            self.report_if(not is_complete and self.summary["status"] == "complete", "1 status hides node", name)
            has_gaps = node.failures or any(gap.is_hole for gap in node.deletions)
            self.report_if(is_complete and bool(has_gaps), "1 complete node has gap", name)
            if is_complete and query.command != "follow":
                is_whole = any(since <= query.since for since, _ in node.ranges)
                self.report_if(not is_whole, "1 complete node lacks range", name, node.ranges)
            self.report_if(node.status == "pending" and self.summary.get("final"), "1 final is pending", name)
            # With the default stall timeout, the machine's load can make a node late.
            is_named = any(gap.reason in ("stalled", "unreachable") for gap in node.failures)
            if is_named and "--stall-timeout" in query.flags and "--timeout" not in query.flags:
                is_healthy = not self.truth.has_outage(name, query.start - RECOVERY_DELAY, query.end)
                self.report_if(is_healthy, "1 healthy node is named", name, node.failures)

    def check_deletions(self) -> None:
        query, truth = self.query, self.truth
        lost_events = [it for it in truth.lost_events if it.lost_from < query.end]
        for name, node in self.nodes.items():
            own_events = [it for it in lost_events if name in truth.history.readers[it.directory]]
            for gap in node.deletions:
                # A hole may start at the last remaining line, and the window may cut it.
                is_cut = gap.since <= query.since or gap.until >= query.until
                is_explained = any(map(gap.has_stream_of, own_events))
                if is_explained and gap.is_hole and not is_cut:
                    is_explained = any(gap.since - SECOND <= it.time < gap.until + SECOND for it in own_events)
                self.report_if(not is_explained, "1 deleted gap without loss", name, gap)
        if query.command in ("trace", "follow"):
            return
        hidden_events = [
            event
            for event in lost_events
            if event.lost_by < query.start
            and query.since <= event.time < query.until
            and (event.kind != UNDATED_KIND or query.text == UNDATED_KIND)
            and not any(node.has_gap_for(event) for node in self.list_readers(event))
            and truth.is_remembered(event, query.end)
        ]
        self.report_if(hidden_events, "1 deleted line has no gap")

    def identify_lines(self, lines: list[Json]) -> list[Event]:
        events, all_events = [], self.truth.history.events
        for line in lines:
            match = re.search(r"event=(\d+)", line["text"])
            event = all_events[int(match[1])] if match and int(match[1]) < len(all_events) else None
            if event is None or line["text"] != event.format_line():
                self.report_if(True, "2 line differs", line)
                continue
            is_reader = line["node"] in self.truth.history.readers[event.directory]
            self.report_if(not is_reader, "2 line has wrong node", line)
            self.report_if(event.kind != UNDATED_KIND and parse_time(line["time"]) != event.time, "2 wrong time", line)
            self.report_if(not self.may_be_read(event), "1 line outside coverage", event)
            events.append(event)
        if not self.may_repeat_lines():
            counts = Counter(event.index for event in events)
            self.report_if([all_events[it] for it, count in counts.items() if count > 1], "2 line is repeated")
        return events

    def check_count(self, lower_bound: int, upper_bound: int, count_if_covered: Callable[[], int]) -> None:
        count = self.summary["count"]
        self.report_if(count["total"] < lower_bound, "3 count too low", count, lower_bound)
        self.report_if(count["total"] > upper_bound and not self.may_repeat_lines(), "1 count too high", upper_bound)
        if count["exact"] and self.summary["status"] != "complete":
            self.report_if(count["total"] < count_if_covered(), "1 exact count too low", count)

    def check_order(self, times: list[int], required_times: dict[int, int], returned: set[int]) -> None:
        """`required_times` has, for each result that must exist, the time at which the order has passed it."""
        keys = [self.direction * time for time in times]
        self.report_if(keys != sorted(keys), "3 results out of order")
        self.report_if(len(times) > self.query.limit, "3 limit exceeded")
        is_prefix = self.is_truncated or len(times) >= self.query.limit
        last_key = max(keys, default=-NEVER) if is_prefix else NEVER
        skipped = [it for it, time in required_times.items() if self.direction * time < last_key and it not in returned]
        self.report_if(skipped, "3 result is skipped")

    def check_filter(self) -> None:
        query = self.query
        matches = self.truth.list_events(query.text, query.since, query.until)
        counted = [event for event in matches if self.must_be_counted(event)]
        readable = [event for event in matches if self.may_be_read(event)]
        self.check_count(len(counted), len(readable), lambda: sum(map(self.was_on_disk, matches)))
        total = self.summary["count"]["total"]
        if query.command != "search":
            row_total = sum(record["count"] for record in self.records)
            self.report_if(row_total != total and not self.is_truncated, "1 rows differ from count", row_total, total)
            if query.command == "stats" and not self.is_truncated:
                rows = Counter({record["group"]["node"]: record["count"] for record in self.records})
                lower_bounds = Counter(event.directory for event in counted)
                self.report_if([it for it in self.nodes if rows[it] < lower_bounds[it]], "3 row too low")
            return
        events = self.identify_lines(self.records)
        is_match = [it.kind == query.text and query.since <= it.time < query.until for it in events]
        self.report_if(not all(is_match), "2 line does not match")
        if self.summary["status"] == "complete":
            self.report_if(len(events) != min(total, query.limit), "1 lines differ from count", len(events), total)
        required_times = {it.index: it.time for it in counted if self.must_be_fetched(it)}
        if query.text == UNDATED_KIND and (self.is_truncated or len(events) >= query.limit):
            required_times = {}
        self.check_order([parse_time(it["time"]) for it in self.records], required_times, {it.index for it in events})

    def check_timeline(self, record: Json, trace: int) -> None:
        events, members = self.identify_lines(record["events"]), self.truth.by_trace[trace]
        self.report_if([it for it in events if it.trace != trace], "2 line of another trace", trace)
        last_indexes: dict[tuple[str, str], int] = {}
        for event in events:
            key = event.directory, event.stream
            self.report_if(last_indexes.get(key, -1) > event.index, "4 file order", trace)
            last_indexes[key] = event.index
        absent = [it for it in members if it not in events]
        has_pair = any(it.kind == "started" and self.must_be_fetched(it) for it in members)
        skipped = [it for it in absent if self.must_be_fetched(it) and (has_pair or it.kind != LINKED_KIND)]
        self.report_if(skipped, "3 timeline lacks line")
        if record.get("whole", self.summary["status"] == "complete"):
            self.report_if([it for it in absent if self.has_existed(it) and has_pair], "1 timeline is not whole")

    def check_lookup(self) -> None:
        trace = int(self.query.text[16:], 16)
        for record in self.records:
            self.check_timeline(record, trace)
        members = [it for it in self.truth.by_trace[trace] if it.kind != LINKED_KIND and self.must_be_fetched(it)]
        self.report_if(not self.records and not self.is_truncated and members, "3 trace is not found")

    def find_match_time(
        self,
        pattern: Pattern,
        trace: int,
        has_step: Callable[[Event], bool],
        has_refutation: Callable[[Event], bool],
        skew: int = 0,
    ) -> int:
        """0 unless the trace matches in the window, with the events that the two predicates accept."""
        members = self.truth.by_trace[trace]
        events = [it for it in members if it.kind in pattern.steps and it.time < self.query.until and has_step(it)]
        if len(events) < len(pattern.steps) or not pattern.has_steps(events, skew):
            return 0
        if pattern.has_refutation([it for it in members if it.kind == pattern.absent and has_refutation(it)]):
            return 0
        match_time = pattern.get_match_time(events)
        return match_time if match_time >= self.query.since else 0

    def check_pattern(self) -> None:
        query, pattern, by_trace = self.query, PATTERNS[self.query.text], self.truth.by_trace
        skew = 1 if "--clock-skew" in query.flags else CLOCK_SKEW
        events = self.truth.list_events(pattern.steps[-1], query.since - MAX_REQUEST_DURATION, query.until)
        traces = {event.trace for event in events}
        required = {it for it in traces if self.find_match_time(pattern, it, self.must_be_counted, self.may_be_read)}
        allowed = {
            it for it in traces if self.find_match_time(pattern, it, self.may_be_read, self.must_be_counted, skew)
        }
        self.check_count(
            len(required),
            len(allowed),
            lambda: sum(self.find_match_time(pattern, it, self.was_on_disk, lambda _: True) > 0 for it in traces),
        )
        true_traces = {it for it in allowed if self.find_match_time(pattern, it, self.may_be_read, self.has_existed, 1)}
        self.report_if(
            self.summary["count"]["certain"] > len(true_traces), "4 certain count too high", len(true_traces)
        )
        returned = []
        for record in self.records:
            # A match whose nodes were all lost has no ID, and one whose pair was lost has its request ID.
            if not re.fullmatch("[0-9a-f]{32}", record["trace_id"]):
                self.report_if(self.summary["status"] == "complete", "1 trace has no ID", record["trace_id"])
                required = set()
                continue
            trace = int(record["trace_id"][16:], 16)
            returned.append(trace)
            self.report_if(trace not in allowed, "4 trace does not match", by_trace[trace])
            is_false = record["match"] == "certain" and trace in allowed and trace not in true_traces
            self.report_if(is_false, "4 false match is certain", by_trace[trace])
            self.check_timeline(record, trace)
        self.report_if(len(set(returned)) < len(returned), "2 trace is repeated")
        total = self.summary["count"]["total"]
        if self.summary["status"] == "complete":
            self.report_if(len(returned) != min(total, query.limit), "1 traces differ from count", len(returned), total)
        # The match time lies between that of the fewest and that of the most events.
        has_step = self.may_be_read if self.direction == 1 else self.must_be_fetched
        required_times = {
            it: self.find_match_time(pattern, it, has_step, self.may_be_read)
            for it in required
            if self.find_match_time(pattern, it, self.must_be_fetched, self.may_be_read)
        }
        self.check_order([parse_time(it["match_time"]) for it in self.records], required_times, set(returned))

    def check_follower(self) -> None:
        query = self.query
        returned = {event.index for event in self.identify_lines(self.records)}
        events = self.truth.list_events(query.text, query.start + FOLLOWER_DELAY, query.end - 2 * FOLLOWER_DELAY)
        skipped = [
            event
            for event in events
            if event.index not in returned
            and (event.lost_from > query.end or self.truth.is_remembered(event, query.end))
            and not any(node.has_gap_for(event) for node in self.list_readers(event))
        ]
        self.report_if(skipped, "3 follower skips line")


def split_revisions(output: list[Json]) -> Iterator[tuple[list[Json], Json]]:
    ends = [index for index, record in enumerate(output) if record["type"] == "summary"]
    for start, end in itertools.pairwise([-1, *ends]):
        yield output[start + 1 : end], output[end]


def check_query(truth: Truth, query: Query, output: list[Json]) -> list[Violation]:
    if not output or output[-1]["type"] != "summary" or output[-1].get("final") is False:
        return [("5 no final summary", f"exit code {query.exit_code}: {query.stderr}")]
    violations = []
    expected_code = {"complete": 0, "refused": 4}.get(output[-1]["status"], 3)
    if query.exit_code != expected_code:
        violations.append(("1 exit code", f"{query.exit_code} for {output[-1]['status']}"))
    for records, summary in split_revisions(output):
        if summary["status"] != "refused":
            violations += RevisionChecker(truth, query, records, summary).list_violations()
    return list(dict(reversed(violations)).items())


def describe_outcome(query: Query, output: list[Json]) -> str:
    nodes = output[-1].get("coverage", {}).get("nodes", []) if output else []
    reasons = sorted({node["reason"] for node in nodes if node["status"] != "complete" and "reason" in node})
    return " ".join([f"exit code {query.exit_code}", *reasons])


def check_queries(directory: Path, part: slice) -> list[tuple[Query, str, list[Violation]]]:
    truth, results = Truth(load_history(directory)), []
    for query in truth.history.queries[part]:
        output = load_output(directory, query)
        results.append((query, describe_outcome(query, output), check_query(truth, query, output)))
    return results


def check_directory(directory: Path, process_count: int = 4) -> int:
    """Prints a report, and returns the exit code."""
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        parts = [(directory, slice(index, None, process_count)) for index in range(process_count)]
        results = sorted(itertools.chain(*pool.starmap(check_queries, parts)), key=lambda it: it[0].start)
    counts = Counter[str]()
    for query, _, violations in results:
        for name, details in violations:
            counts[name] += 1
            if counts[name] <= 3:
                print(f"{name}: {query.name} {query.build_arguments()}\n    {details[:900]}")
    print(f"{len(results)} queries: {dict(Counter(outcome for _, outcome, _ in results).most_common())}")
    print(f"violations: {dict(counts)}")
    return int(bool(counts))


if __name__ == "__main__":
    sys.exit(check_directory(Path(sys.argv[1])))
