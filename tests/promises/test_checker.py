"""Plants one error at a time in a correct answer, and expects the checker to name it. It starts no agent."""

from collections.abc import Callable
from dataclasses import dataclass

import pytest

from checker import Truth, check_query
from history import SECOND, Event, Fault, History, Json, Query, format_time, format_trace_id

START = 1_800_000_000 * SECOND
QUERY_TIME = START + 100 * SECOND
ABSENCE = "{started} and not {charged}"
# Trace 1 is charged, and traces 2 and 3 are not.
EVENTS = [
    ("a", "started", 1),
    ("b", "charged", 1),
    ("a", "started", 2),
    ("a", "retrying", 2),
    ("b", "failed", 2),
    ("b", "started", 3),
]


@dataclass
class Case:
    history: History
    query: Query
    records: list[Json]
    summary: Json

    def get_node(self, name: str) -> Json:
        node: Json = next(it for it in self.summary["coverage"]["nodes"] if it["node"] == name)
        return node

    def set_count(self, count: int) -> None:
        self.summary["count"] |= {"total": count, "certain": count}

    def list_violations(self) -> list[str]:
        return [name for name, _ in check_query(Truth(self.history), self.query, [*self.records, self.summary])]


def build_line(event: Event) -> Json:
    return {"type": "line", "node": event.directory, "time": format_time(event.time), "text": event.format_line()}


def build_trace(history: History, trace: int) -> Json:
    events = [event for event in history.events if event.trace == trace]
    return {
        "type": "trace",
        "trace_id": format_trace_id(trace),
        "match": "certain",
        "match_time": format_time(events[0].time),
        "whole": True,
        "events": [build_line(event) for event in events],
    }


def build_gap(reason: str, **fields: object) -> Json:
    return {"from": format_time(START), "to": format_time(QUERY_TIME), "reason": reason, **fields}


def build_case(command: str) -> Case:
    history = History({"a": ["a"], "b": ["b"]})
    for index, (directory, kind, trace) in enumerate(EVENTS):
        time = START + (index + 1) * SECOND
        history.events.append(Event(index, directory, "app", kind, trace, time, written=time))
    text = {"traces": ABSENCE, "trace": format_trace_id(2)}.get(command, "started")
    query = Query("query", command, text, START, start=QUERY_TIME, end=QUERY_TIME + SECOND)
    if command == "follow":
        query.start = START - 10 * SECOND
    lines = [build_line(event) for event in reversed(history.events) if event.kind == "started"]
    records: dict[str, list[Json]] = {
        "search": lines,
        "follow": lines[::-1],
        "traces": [build_trace(history, 3), build_trace(history, 2)],
        "trace": [build_trace(history, 2)],
        "stats": [{"type": "row", "group": {"node": name}, "count": count} for name, count in [("a", 2), ("b", 1)]],
        "patterns": [{"type": "template", "count": 3}],
    }
    ranges = [{"from": format_time(START), "to": format_time(QUERY_TIME)}]
    nodes = [{"node": name, "status": "complete", "ranges": ranges, "gaps": []} for name in "ab"]
    summary = {"type": "summary", "status": "complete", "count": {"exact": True}, "coverage": {"nodes": nodes}}
    case = Case(history, query, records[command], summary)
    case.set_count({"traces": 2, "trace": 1}.get(command, 3))
    return case


def drop_first_record(case: Case) -> None:
    case.records.pop(0)
    case.set_count(case.summary["count"]["total"] - 1)


def lose_node(case: Case) -> None:
    """A correct answer to `search` without node b."""
    drop_first_record(case)
    case.get_node("b").update(status="missing", ranges=[], gaps=[build_gap("stalled")])
    case.summary["status"], case.summary["count"]["exact"], case.query.exit_code = "partial", False, 3
    case.history.faults.append(Fault("pause", "b", QUERY_TIME - SECOND, QUERY_TIME + SECOND))


def delete_event(case: Case, index: int) -> None:
    case.history.events[index].lost_from = case.history.events[index].lost_by = QUERY_TIME - SECOND


def hide_deletion(case: Case) -> None:
    delete_event(case, 5)
    drop_first_record(case)


def report_deletion(case: Case) -> None:
    hide_deletion(case)
    case.get_node("b")["gaps"] = [build_gap("deleted", complete=True, path="/b/app.log")]


def hide_missing_node(case: Case) -> None:
    lose_node(case)
    case.summary["status"], case.query.exit_code = "complete", 0


def claim_exact_count(case: Case) -> None:
    lose_node(case)
    case.summary["count"]["exact"] = True


def name_healthy_node(case: Case) -> None:
    lose_node(case)
    case.history.faults.clear()
    case.query.flags += ["--stall-timeout", "10s"]


def return_line_of_missing_node(case: Case) -> None:
    lose_node(case)
    case.records.insert(0, build_line(case.history.events[5]))


def add_charged_trace(case: Case) -> None:
    case.records.append(build_trace(case.history, 1))
    case.set_count(3)


def trust_deleted_absence(case: Case) -> None:
    delete_event(case, 1)
    case.get_node("b")["gaps"] = [build_gap("deleted", complete=True)]
    add_charged_trace(case)
    case.records[-1]["events"].pop()


def skip_line_before_limit(case: Case) -> None:
    case.query.limit = 2
    case.records.pop(1)


PLANTED_ERRORS: list[tuple[str, Callable[[Case], object], str]] = [
    ("search", lambda case: case.summary["coverage"]["nodes"].pop(), "1 node list"),
    ("search", lambda case: setattr(case.query, "exit_code", 3), "1 exit code"),
    ("search", lambda case: case.get_node("a")["gaps"].append(build_gap("gone")), "1 complete node has gap"),
    ("search", lambda case: case.get_node("a").update(ranges=[]), "1 complete node lacks range"),
    ("search", hide_missing_node, "1 status hides node"),
    ("search", claim_exact_count, "1 exact count too low"),
    ("search", name_healthy_node, "1 healthy node is named"),
    ("search", return_line_of_missing_node, "1 line outside coverage"),
    ("search", hide_deletion, "1 deleted line has no gap"),
    ("search", lambda case: case.get_node("a")["gaps"].append(build_gap("deleted")), "1 deleted gap without loss"),
    ("search", lambda case: case.set_count(4), "1 count too high"),
    ("search", lambda case: case.records.append(case.records[-1]), "2 line is repeated"),
    ("search", lambda case: case.records[0].update(text=case.records[0]["text"][:-1]), "2 line differs"),
    ("search", lambda case: case.records[0].update(node="a"), "2 line has wrong node"),
    ("search", lambda case: case.records[0].update(time=format_time(QUERY_TIME)), "2 wrong time"),
    ("search", lambda case: case.records.append(build_line(case.history.events[1])), "2 line does not match"),
    ("search", drop_first_record, "3 count too low"),
    ("search", skip_line_before_limit, "3 result is skipped"),
    ("search", lambda case: case.query.flags.append("--reverse"), "3 results out of order"),
    ("search", lambda case: case.summary.update(final=False), "5 no final summary"),
    ("stats", lambda case: case.records[0].update(count=1), "3 row too low"),
    ("patterns", lambda case: case.records[0].update(count=4), "1 rows differ from count"),
    ("traces", drop_first_record, "3 result is skipped"),
    ("traces", add_charged_trace, "4 trace does not match"),
    ("traces", trust_deleted_absence, "4 false match is certain"),
    ("traces", trust_deleted_absence, "1 timeline is not whole"),
    ("traces", lambda case: case.records.append(case.records[-1]), "2 trace is repeated"),
    ("trace", lambda case: case.records.clear(), "3 trace is not found"),
    ("trace", lambda case: case.records[0]["events"].pop(), "3 timeline lacks line"),
    ("trace", lambda case: case.records[0]["events"].reverse(), "4 file order"),
    (
        "trace",
        lambda case: case.records[0]["events"].append(build_line(case.history.events[5])),
        "2 line of another trace",
    ),
    ("follow", lambda case: case.records.pop(), "3 follower skips line"),
    ("follow", lambda case: case.records.append(case.records[0]), "2 line is repeated"),
]


@pytest.mark.parametrize("command", ["search", "stats", "patterns", "traces", "trace", "follow"])
def test_correct_answer_passes(command: str) -> None:
    assert build_case(command).list_violations() == []


@pytest.mark.parametrize("apply_fault", [lose_node, report_deletion])
def test_flagged_loss_passes(apply_fault: Callable[[Case], None]) -> None:
    case = build_case("search")
    apply_fault(case)
    assert case.list_violations() == []


@pytest.mark.parametrize(("command", "plant_error", "expected_name"), PLANTED_ERRORS)
def test_planted_error_is_found(command: str, plant_error: Callable[[Case], object], expected_name: str) -> None:
    case = build_case(command)
    plant_error(case)
    assert expected_name in case.list_violations()
