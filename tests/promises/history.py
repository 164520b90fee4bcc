"""The record of one run: what was written, what was destroyed, which faults ran, and what clients got back.

All times are microseconds since the epoch, on the machine's one clock.
"""

import gzip
import json
import time
from dataclasses import asdict, dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

Json = dict[str, Any]

SECOND = 1_000_000
NEVER = 1 << 62
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
UNDATED_KIND = "noted"
# An event of this kind has only a request ID, which the `started` event pairs with the trace ID.
LINKED_KIND = "proxied"


def get_micros() -> int:
    return time.time_ns() // 1000


def format_time(micros: int) -> str:
    return (EPOCH + timedelta(microseconds=micros)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def parse_time(text: str) -> int:
    return (datetime.fromisoformat(text) - EPOCH) // timedelta(microseconds=1)


def format_trace_id(trace: int) -> str:
    return f"{(trace + 1) * 0x9E3779B97F4A7C15 % 2**64 | 1 << 63:016x}{trace:016x}"


@dataclass(slots=True)
class Event:
    """One line. Its write began at `time` and ended by `written`. It was destroyed within `lost_from..lost_by`."""

    index: int
    directory: str
    stream: str
    kind: str
    trace: int
    time: int
    written: int = NEVER
    lost_from: int = NEVER
    lost_by: int = NEVER

    def format_line(self) -> str:
        if self.kind == UNDATED_KIND:
            return f"{self.kind} event={self.index}"
        trace_id = format_trace_id(self.trace)
        line = f'time={format_time(self.time)} level=info msg="{self.kind}" event={self.index}'
        if self.kind != LINKED_KIND:
            line += f" trace_id={trace_id}"
        if self.kind in ("started", LINKED_KIND):
            line += f" request_id=req{trace_id[::-1][:24]}"
        return line


@dataclass
class Fault:
    kind: str
    target: str
    start: int
    end: int


@dataclass
class Query:
    """`command` is the CLI's, or `follow`. `text` is an event kind, a pattern or a trace ID."""

    name: str
    command: str
    text: str
    since: int
    until: int = NEVER
    limit: int = NEVER
    flags: list[str] = field(default_factory=list)
    start: int = 0
    end: int = 0
    exit_code: int = 0
    stderr: str = ""

    def build_arguments(self) -> list[str]:
        arguments = ["search", "--follow"] if self.command == "follow" else [self.command]
        arguments += [self.text, "--since", format_time(self.since), *self.flags]
        if self.until != NEVER:
            arguments += ["--until", format_time(self.until)]
        if self.command in ("search", "traces"):
            arguments += ["--limit", "all" if self.limit == NEVER else str(self.limit)]
        return arguments


@dataclass
class History:
    """`readers` has the nodes that read each log directory. Each node has a directory of its own name."""

    readers: dict[str, list[str]]
    events: list[Event] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)

    def list_nodes(self) -> list[str]:
        return sorted({node for nodes in self.readers.values() for node in nodes})

    def save_to(self, directory: Path) -> None:
        content = {
            "readers": self.readers,
            "events": [[getattr(event, name) for name in Event.__slots__] for event in self.events],
            "faults": [asdict(fault) for fault in self.faults],
            "queries": [asdict(query) for query in self.queries],
        }
        (directory / "history.json").write_text(json.dumps(content))


def load_history(directory: Path) -> History:
    content = json.loads((directory / "history.json").read_text())
    return History(
        content["readers"],
        [Event(*row) for row in content["events"]],
        [Fault(**row) for row in content["faults"]],
        [Query(**row) for row in content["queries"]],
    )


def save_output(directory: Path, query: Query, stdout: bytes) -> None:
    (directory / f"{query.name}.ndjson.gz").write_bytes(gzip.compress(stdout, compresslevel=1))


def load_output(directory: Path, query: Query) -> list[Json]:
    stdout = gzip.decompress((directory / f"{query.name}.ndjson.gz").read_bytes())
    return [json.loads(line) for line in stdout.splitlines()]
