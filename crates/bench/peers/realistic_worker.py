"""Loads parsed realistic logs into ClickHouse or VictoriaLogs, and times queries on request.

Usage: realistic_worker.py clickhouse|victorialogs DATABASE_DIRECTORY THREAD_COUNT RECORD_DIRECTORY [SERVER_BINARY]

It loads the NDJSON files of RECORD_DIRECTORY unless the database directory holds a finished load, and prints one JSON
line with the load's time. It then answers each JSON line on stdin, such as {"name": "search", "argument": "level =
'error'"}, with the time, the count and a key for each result. `name` is the kind of query, and `argument` its text in
the engine's language. Decoding the results is not timed.
"""

import http.client
import json
import os
import socket
import subprocess
import sys
import time
import urllib.parse
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import IO, Any, ClassVar

LIMIT = 100
CONTEXT_LINE_COUNT = 5

# A timeline's line has its node and time, and a search's line its time alone. A row has its group and count.
ResultKey = tuple[str, int]
# Returns the count and the keys of a query that has finished.
Decoder = Callable[[], tuple[int, list[ResultKey]]]


class Engine(ABC):
    name: str

    @abstractmethod
    def load_records(self, directory: Path) -> None: ...

    @abstractmethod
    def run_query(self, kind: str, text: str) -> Decoder: ...

    @abstractmethod
    def get_cpu_seconds(self) -> float: ...

    @abstractmethod
    def close(self) -> None: ...


def summarize_rows(rows: list[list[Any]]) -> tuple[int, list[ResultKey]]:
    """Each row has its group's values, and then its count."""
    keys = [(" ".join(str(value) for value in row[:-1]), int(row[-1])) for row in rows]
    return sum(count for _, count in keys), keys


class ClickHouse(Engine):
    name = "ClickHouse"
    COLUMN_NAMES: ClassVar[dict[str, str]] = {
        "LowCardinality(String)": "level service node host env zone pod git_sha method route endpoint user_agent tenant"
        " plan country cache flags currency provider version protocol",
        "String": "message span_id parent_span_id idempotency_key url request_path client_ip client referrer email"
        " session_id shipment_id db_statement",
        "UInt32": "user_id status db_rows bytes bytes_in bytes_out amount_cents attempt depot weight_kg",
        "Float64": "duration_ms db_ms queue_ms cargo_value",
    }

    def __init__(self, directory: Path, thread_count: int) -> None:
        import chdb.session

        self.session = chdb.session.Session(str(directory))
        # The caches would remember the previous repetition. The top-k filters would make counts inexact.
        self.execute(
            f"SET max_threads = {thread_count}, max_insert_threads = {thread_count}, use_query_cache = 0,"
            " use_query_condition_cache = 0, use_query_condition_cache_for_top_k = 0, exact_rows_before_limit = 1,"
            " use_skip_indexes_for_top_k = 0, use_top_k_dynamic_filtering = 0,"
            " local_filesystem_read_method = 'pread', optimize_use_projections = 0"
        )

    def execute(self, statement: str) -> bytes:
        return bytes(self.session.query(statement, "JSONCompact").bytes())

    def load_records(self, directory: Path) -> None:
        columns = [f"{name} {kind}" for kind, names in self.COLUMN_NAMES.items() for name in names.split()]
        compressed_columns = ", ".join(f"{column} CODEC(ZSTD(1))" for column in columns)
        lookup_names = ["idempotency_key", "shipment_id", "span_id", "user_id", "client_ip", "client"]
        indexes = ", ".join(f"INDEX {name}_index {name} TYPE bloom_filter GRANULARITY 1" for name in lookup_names)
        self.execute("DROP TABLE IF EXISTS logs SYNC")
        self.execute(f"""
            CREATE TABLE logs (
                time Int64 CODEC(Delta, ZSTD(1)), trace_id UInt128, {compressed_columns}, {indexes},
                INDEX message_index message TYPE text(tokenizer = 'splitByNonAlpha')
            ) ENGINE = MergeTree ORDER BY (service, level, time) SETTINGS old_parts_lifetime = 1""")
        self.execute(f"""
            INSERT INTO logs
            SELECT time, reinterpretAsUInt128(reverse(unhex(trace_id))), * EXCEPT (time, trace_id)
            FROM file('{directory}/*.json', JSONEachRow, 'time Int64, trace_id String, {", ".join(columns)}')""")
        self.execute("OPTIMIZE TABLE logs FINAL")
        self.execute(
            "ALTER TABLE logs ADD PROJECTION by_trace (SELECT node, time, trace_id, service, level, message"
            " ORDER BY trace_id) WITH SETTINGS (index_granularity = 256, min_compress_block_size = 2048)"
        )
        self.execute("ALTER TABLE logs MATERIALIZE PROJECTION by_trace SETTINGS mutations_sync = 1")

    def fetch_traces(self, count: int, trace_ids: list[int]) -> Decoder:
        literals = ", ".join(f"'{trace_id}'" for trace_id in trace_ids)
        output = self.execute(
            f"SELECT node, time, trace_id, service, level, message FROM logs WHERE trace_id IN ({literals})"
            " SETTINGS optimize_use_projections = 1, use_skip_indexes = 0, max_read_buffer_size_local_fs = 16384"
        )
        return lambda: (count, [(row[0], int(row[1])) for row in json.loads(output)["data"]])

    def run_query(self, kind: str, text: str) -> Decoder:
        def decode_lines() -> tuple[int, list[ResultKey]]:
            result = json.loads(output)
            count = result.get("rows_before_limit_at_least", result["rows"])
            return count, [("", int(row[0])) for row in result["data"]]

        match kind:
            case "trace":
                return self.fetch_traces(1, [int(text, 16)])
            case "traces":
                result = json.loads(self.execute(f"{text} ORDER BY match_time DESC LIMIT {LIMIT}"))
                return self.fetch_traces(result["rows_before_limit_at_least"], [int(row[0]) for row in result["data"]])
            case "search":
                output = self.execute(f"SELECT * FROM logs WHERE {text} ORDER BY time DESC LIMIT {LIMIT}")
                return decode_lines
            case "export":
                output = self.execute(f"SELECT * FROM logs WHERE {text}")
                return decode_lines
            case "rows":
                output = self.execute(text)
                # A query with a value ends with a tuple of its sum and percentiles.
                return lambda: summarize_rows(
                    [[value for value in row if not isinstance(value, list)] for row in json.loads(output)["data"]]
                )
        raise ValueError(f"ClickHouse has no query of the kind {kind}")

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def close(self) -> None:
        self.session.close()


def parse_micros(text: str) -> int:
    return (datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)


def decode_records(output: bytes) -> list[dict[str, str]]:
    return [json.loads(line) for line in output.splitlines()]


class VictoriaLogs(Engine):
    name = "VictoriaLogs"
    START_TIMEOUT_SECONDS = 60

    def __init__(self, directory: Path, thread_count: int, binary: str) -> None:
        self.thread_count = thread_count
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        options = [f"-storageDataPath={directory}/data", f"-httpListenAddr={self.address}", "-retentionPeriod=100y"]
        options += ["-search.maxQueryDuration=10m", "-http.idleConnTimeout=24h", "-http.connTimeout=0"]
        log_path = directory / "server.log"
        with log_path.open("w") as log:
            environment = {**os.environ, "GOMAXPROCS": str(thread_count)}
            self.server = subprocess.Popen([binary, *options], stdout=log, stderr=log, env=environment)
        self.connection = http.client.HTTPConnection(self.address)
        deadline = time.monotonic() + self.START_TIMEOUT_SECONDS
        while self.connection.sock is None:
            try:
                self.connection.connect()
            except ConnectionRefusedError:
                if self.server.poll() is not None or time.monotonic() > deadline:
                    self.close()
                    raise RuntimeError(f"{binary} did not start: {log_path.read_text()}") from None
                time.sleep(0.1)

    @staticmethod
    def send_request(connection: http.client.HTTPConnection, path: str, body: str | IO[bytes] = "") -> bytes:
        content_type = "application/x-www-form-urlencoded" if isinstance(body, str) else "application/stream+json"
        connection.request("POST", path, body, {"Content-Type": content_type})
        response = connection.getresponse()
        output = response.read()
        if response.status != http.client.OK:
            raise RuntimeError(f"{path} gave status {response.status}: {output.decode()}")
        return output

    def execute(self, query: str) -> bytes:
        return self.send_request(self.connection, "/select/logsql/query", urllib.parse.urlencode({"query": query}))

    def load_records(self, directory: Path) -> None:
        def upload_file(path: Path) -> None:
            with path.open("rb") as file:
                connection = http.client.HTTPConnection(self.address, blocksize=1 << 20)
                fields = "_stream_fields=node,service&_msg_field=message&_time_field=time"
                self.send_request(connection, f"/insert/jsonline?{fields}", file)

        if self.execute("* | limit 1"):
            raise RuntimeError("the database has the records of an unfinished load; delete it")
        with ThreadPoolExecutor(self.thread_count) as executor:
            list(executor.map(upload_file, directory.glob("*.json")))
        self.send_request(self.connection, "/internal/force_flush")
        # Background merges would compete with the timed queries.
        cpu_seconds = -1.0
        while self.get_cpu_seconds() - cpu_seconds > 0.1:
            cpu_seconds = self.get_cpu_seconds()
            time.sleep(2)

    def fetch_traces(self, count: int, trace_ids: list[str]) -> Decoder:
        output = self.execute(f"trace_id:in({','.join(trace_ids)})")
        return lambda: (count, [(line["node"], parse_micros(line["_time"])) for line in decode_records(output)])

    def search_lines(self, condition: str) -> tuple[int, bytes]:
        output = self.execute(f"{condition} | sort by (_time desc) limit {LIMIT}")
        count = output.count(b"\n")
        return count if count < LIMIT else int(
            json.loads(self.execute(f"{condition} | count() total"))["total"]
        ), output

    def run_query(self, kind: str, text: str) -> Decoder:
        def decode_lines() -> tuple[int, list[ResultKey]]:
            return count, [("", parse_micros(line["_time"])) for line in decode_records(output)]

        def decode_row(row: dict[str, str]) -> list[Any]:
            values = {name: value for name, value in row.items() if not name.startswith("value_")}
            return [parse_micros(value) if name == "_time" else value for name, value in values.items()]

        match kind:
            case "trace":
                return self.fetch_traces(1, [text])
            case "traces":
                newest = f"total_stats count() total | sort by (match_time desc) limit {LIMIT}"
                rows = decode_records(self.execute(f"{text} | fields trace_id, match_time | {newest}"))
                return self.fetch_traces(int(rows[0]["total"]) if rows else 0, [row["trace_id"] for row in rows])
            case "search":
                count, output = self.search_lines(text)
                return decode_lines
            case "context":
                count, output = self.search_lines(text)
                oldest_time = json.loads(output.splitlines()[-1])["_time"]
                context = f"stream_context before {CONTEXT_LINE_COUNT} after {CONTEXT_LINE_COUNT}"
                self.execute(f"_time:>={oldest_time} {text} | {context}")
                return decode_lines
            case "export":
                output = self.execute(text)
                count = output.count(b"\n")
                return decode_lines
            case "rows":
                output = self.execute(text)
                return lambda: summarize_rows([decode_row(row) for row in decode_records(output)])
        raise ValueError(f"VictoriaLogs has no query of the kind {kind}")

    def get_cpu_seconds(self) -> float:
        user_ticks, system_ticks = Path(f"/proc/{self.server.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    def close(self) -> None:
        self.server.terminate()
        self.server.wait()


def serve_queries(engine: Engine, directory: Path, record_directory: Path) -> None:
    load_record = directory / "load.json"
    if not load_record.exists():
        start = time.perf_counter()
        engine.load_records(record_directory)
        load_time = {"seconds": time.perf_counter() - start, "cpu_seconds": engine.get_cpu_seconds()}
        load_record.write_text(json.dumps(load_time))
    print(load_record.read_text(), flush=True)
    for line in sys.stdin:
        request = json.loads(line)
        start = time.perf_counter()
        decode = engine.run_query(request["name"], request["argument"])
        elapsed_ms = (time.perf_counter() - start) * 1000
        count, keys = decode()
        print(json.dumps({"peer": engine.name, "elapsed_ms": elapsed_ms, "count": count, "lines": keys}), flush=True)


def main() -> None:
    engine_name = sys.argv[1]
    directory = Path(sys.argv[2])
    thread_count = int(sys.argv[3])
    engine: Engine
    if engine_name == "clickhouse":
        engine = ClickHouse(directory, thread_count)
    else:
        engine = VictoriaLogs(directory, thread_count, sys.argv[5])
    try:
        serve_queries(engine, directory, Path(sys.argv[4]))
    finally:
        engine.close()


if __name__ == "__main__":
    main()
