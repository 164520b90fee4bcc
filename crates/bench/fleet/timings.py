"""Reduces an agent's debug log and the kernel's counters to what `report.py` needs."""

import json
import os
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

PROBE_OPERATOR = 1
QUERY_ID_DIGITS = 7
# A query's useful answer needs only its first calls and rounds.
MAX_CALLS_PER_QUERY = 4
MAX_ROUNDS_PER_QUERY = 12
TICKS_PER_SECOND = 10_000
MICROS_PER_TICK = 100


def read_counters(agent_pid: int) -> dict[str, float]:
    """Times are in seconds. A thread that has ended counts only in `agent_cpu`."""
    clock_ticks = os.sysconf("SC_CLK_TCK")
    process = Path(f"/proc/{agent_pid}")
    counters: dict[str, float] = {}
    host_fields = Path("/proc/stat").read_text().split()[1:9]
    for name, value in zip(
        ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"], host_fields, strict=False
    ):
        counters[f"host_{name}"] = int(value) / clock_ticks
    counters["agent_cpu"] = (
        sum(map(int, (process / "stat").read_text().rpartition(") ")[2].split()[11:13])) / clock_ticks
    )
    for thread in (process / "task").iterdir():
        try:
            name = f"thread_{(thread / 'comm').read_text().strip()}"
            counters[name] = counters.get(name, 0) + int((thread / "schedstat").read_text().split()[0]) / 1e9
        except OSError:
            continue
    tcp_names, tcp_values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    for name in ["OutSegs", "RetransSegs"]:
        counters[f"tcp_{name}"] = int(tcp_values[tcp_names.index(name)])
    status = dict(line.split(":", 1) for line in (process / "status").open())
    counters["peak_bytes"] = int(status["VmHWM"].split()[0]) * 1024
    return counters


def reduce_log(path: Path, since: float, until: float) -> dict[str, Any]:
    """A call is its query ID, operator, start, duration, CPU time, run-queue wait and disk wait in ticks."""
    calls, rounds = [], []
    call_counts: Counter[str] = Counter()
    round_counts: Counter[str] = Counter()
    event_counts: Counter[str] = Counter()
    for line in path.open(errors="replace"):
        try:
            record = json.loads(line)
        except ValueError:
            continue
        end = datetime.fromisoformat(record["timestamp"]).timestamp()
        span = record.get("span", {})
        if not since <= end <= until:
            continue
        if record["message"] == "call":
            event_counts[f"call {record['operator']}"] += 1
            query_id = record["query_id"][:QUERY_ID_DIGITS]
            if record["operator"] != PROBE_OPERATOR and call_counts[query_id] < MAX_CALLS_PER_QUERY:
                call_counts[query_id] += 1
                times = [record[f"{name}_us"] // MICROS_PER_TICK for name in ["elapsed", "cpu", "run_queue", "disk"]]
                start = round((end - since) * TICKS_PER_SECOND) - times[0]
                calls.append([query_id, record["operator"], start, *times])
        elif record["message"] == "close" and "elapsed_ms" in span:
            event_counts[f"round {span['round']}"] += 1
            query_id = span["query_id"][:QUERY_ID_DIGITS]
            if span.get("operator") != PROBE_OPERATOR and round_counts[query_id] < MAX_ROUNDS_PER_QUERY:
                round_counts[query_id] += 1
                replies = json.loads(span.get("replies", "[]").replace("(", "[").replace(")", "]"))
                rounds.append(span | {"query_id": query_id, "end": end, "replies": replies})
        elif record["level"] != "INFO":
            event_counts[f"{record['message'][:60]} {record.get('cause', '')[:40]}".strip()] += 1
    # Columns compress better than rows.
    return {"since": since, "calls": list(zip(*calls, strict=True)), "rounds": rounds, "event_counts": event_counts}
