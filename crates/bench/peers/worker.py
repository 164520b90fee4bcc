"""Loads JSON logs into ClickHouse or DuckDB, and times queries on request.

Usage: worker.py clickhouse|duckdb DATABASE_DIRECTORY THREAD_COUNT LOG_GLOB

It loads the logs unless the directory holds a finished load, and prints one JSON line with the load's time.
It then answers each JSON line on stdin, such as {"name": "trace by ID", "argument": "5e41..."}, with the
time, the count and the returned lines.

The queries favour the peers. They know each step's level and whole message, have no time predicate,
and return parsed columns instead of source lines. Fields that no query filters on share one column,
which makes fetching a row cheaper. Decoding the rows is not timed.
"""

import json
import sys
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import Any

import chdb.session
import duckdb

LIMIT = 100
RETRY = "service = 'payment' AND level = 'warn' AND msg = 'retrying charge after gateway timeout'"
FAILURE = "service = 'checkout' AND level = 'error'"
RECEIVED = "service = 'gateway' AND level = 'info' AND msg = 'request received'"
COMPLETED = "service = 'checkout' AND level = 'info' AND msg = 'checkout completed'"
SERVER_ERROR = "level = 'error' AND status >= 500"
TENANT_REGEX = "tenant t-8[0-9]{2}$"

# The node and the timestamp in microseconds of a returned line.
LineKey = tuple[str, int]
# The count, and the undecoded rows.
RawResult = tuple[int, Any]


class Engine(ABC):
    """Both pattern queries are two statements: the count with the newest IDs, then a fetch by ID."""

    name: str

    @abstractmethod
    def load_logs(self, log_glob: str) -> None: ...

    @abstractmethod
    def find_flagship(self) -> tuple[int, list[str]]: ...

    @abstractmethod
    def find_broad_join(self) -> tuple[int, list[str]]: ...

    @abstractmethod
    def fetch_traces(self, trace_ids: list[str]) -> Any: ...

    @abstractmethod
    def search_lines(self, condition: str) -> RawResult: ...

    @abstractmethod
    def search_order(self, order: str) -> RawResult: ...

    @abstractmethod
    def count_regex(self) -> int: ...

    @abstractmethod
    def decode_rows(self, rows: Any) -> list[LineKey]: ...

    def run_pattern(self, find: Callable[[], tuple[int, list[str]]]) -> RawResult:
        count, trace_ids = find()
        return count, self.fetch_traces(trace_ids) if trace_ids else None

    def time_query(self, name: str, argument: str) -> dict[str, Any]:
        queries: dict[str, Callable[[], RawResult]] = {
            "flagship": lambda: self.run_pattern(self.find_flagship),
            "broad join": lambda: self.run_pattern(self.find_broad_join),
            "trace by ID": lambda: (1, self.fetch_traces([argument])),
            "field search": lambda: self.search_lines(SERVER_ERROR),
            "rare token": lambda: self.search_order(argument),
            "message regex": lambda: (self.count_regex(), None),
        }
        start = time.perf_counter()
        count, rows = queries[name]()
        elapsed_ms = (time.perf_counter() - start) * 1000
        lines = [] if rows is None else self.decode_rows(rows)
        return {"peer": self.name, "elapsed_ms": elapsed_ms, "count": count, "lines": lines}


class ClickHouse(Engine):
    name = "ClickHouse"
    SELECT_ROWS = "SELECT host, toUnixTimestamp64Micro(ts), * FROM logs"

    def __init__(self, directory: str, thread_count: int) -> None:
        self.session = chdb.session.Session(directory)
        # The condition cache would remember which granules matched in the previous repetition.
        # On cached files, pread is faster than the default method, which hands reads to a thread pool.
        self.execute(
            f"SET max_threads = {thread_count}, max_insert_threads = {thread_count}, use_query_cache = 0,"
            " use_query_condition_cache = 0, use_query_condition_cache_for_top_k = 0,"
            " exact_rows_before_limit = 1, local_filesystem_read_method = 'pread', optimize_use_projections = 0"
        )

    def load_logs(self, log_glob: str) -> None:
        self.execute("DROP TABLE IF EXISTS logs SYNC")
        self.execute("""
            CREATE TABLE logs (
                ts DateTime64(6, 'UTC') CODEC(Delta, ZSTD(1)), trace_id UInt128, span_id UInt64, parent_span_id UInt64,
                level LowCardinality(String), service LowCardinality(String), host LowCardinality(String),
                msg String CODEC(ZSTD(1)), status UInt16 CODEC(ZSTD(1)), attributes String CODEC(ZSTD(1)),
                INDEX msg_index msg TYPE text(tokenizer = 'splitByNonAlpha')
            ) ENGINE = MergeTree ORDER BY (service, level, ts) SETTINGS old_parts_lifetime = 1""")
        self.execute(f"""
            INSERT INTO logs
            WITH key -> simpleJSONExtractString(line, key) AS get_text
            SELECT parseDateTime64BestEffort(get_text('ts'), 6, 'UTC'),
                reinterpretAsUInt128(reverse(unhex(get_text('trace_id')))),
                reinterpretAsUInt64(reverse(unhex(get_text('span_id')))),
                reinterpretAsUInt64(reverse(unhex(get_text('parent_span_id')))),
                get_text('level'), get_text('service'), get_text('host'), get_text('msg') AS msg,
                simpleJSONExtractUInt(line, 'status'),
                substring(line, position(line, '"msg":') + length('"msg":"",') + length(msg))
            FROM file('{log_glob}', LineAsString)""")
        self.execute("OPTIMIZE TABLE logs FINAL")
        self.execute(
            "ALTER TABLE logs ADD PROJECTION by_trace (SELECT * ORDER BY trace_id)"
            " WITH SETTINGS (index_granularity = 256, min_compress_block_size = 2048)"
        )
        self.execute("ALTER TABLE logs MATERIALIZE PROJECTION by_trace SETTINGS mutations_sync = 1")

    def execute(self, statement: str) -> bytes:
        return bytes(self.session.query(statement, "JSONCompact").bytes())

    def find_traces(self, statement: str) -> tuple[int, list[str]]:
        result = json.loads(self.execute(f"{statement} ORDER BY match_time DESC LIMIT {LIMIT}"))
        return result["rows_before_limit_at_least"], [f"{int(row[0]):032x}" for row in result["data"]]

    def find_flagship(self) -> tuple[int, list[str]]:
        select = "SELECT trace_id, toUnixTimestamp64Micro(ts) t"
        return self.find_traces(f"""
            WITH arraySort(groupArrayIf(t, is_retry)) AS retries, maxIf(t, NOT is_retry) AS failure
            SELECT trace_id, max(t) match_time FROM (
                {select}, true is_retry FROM logs WHERE {RETRY}
                UNION ALL {select}, false is_retry FROM logs WHERE {FAILURE})
            GROUP BY trace_id
            HAVING arrayExists((retry, distance, index) -> index > 1 AND distance <= 2000000 AND retry <= failure,
                retries, arrayDifference(retries), arrayEnumerate(retries))""")

    def find_broad_join(self) -> tuple[int, list[str]]:
        select = "SELECT trace_id, toUnixTimestamp64Micro(ts) t FROM logs"
        return self.find_traces(f"""
            SELECT c.trace_id, max(c.t) match_time
            FROM ({select} WHERE {COMPLETED}) c JOIN ({select} WHERE {RECEIVED}) g ON c.trace_id = g.trace_id
            WHERE c.t - g.t BETWEEN 0 AND 50000 GROUP BY 1""")

    def fetch_traces(self, trace_ids: list[str]) -> bytes:
        numbers = ", ".join(f"'{int(trace_id, 16)}'" for trace_id in trace_ids)
        return self.execute(
            f"{self.SELECT_ROWS} WHERE trace_id IN ({numbers})"
            " SETTINGS optimize_use_projections = 1, use_skip_indexes = 0, max_read_buffer_size_local_fs = 16384"
        )

    def search_lines(self, condition: str) -> RawResult:
        # The top-k filters skip rows, and would make the count inexact.
        rows = self.execute(
            f"{self.SELECT_ROWS} WHERE {condition} ORDER BY ts DESC LIMIT {LIMIT}"
            " SETTINGS use_skip_indexes_for_top_k = 0, use_top_k_dynamic_filtering = 0"
        )
        return int(rows.rpartition(b'"rows_before_limit_at_least":')[2].partition(b",")[0]), rows

    def search_order(self, order: str) -> RawResult:
        return self.search_lines(f"hasToken(msg, '{order.removeprefix('o-')}') AND position(msg, '{order}')")

    def count_regex(self) -> int:
        condition = f"hasToken(msg, 'tenant') AND msg LIKE '%tenant t-8%' AND match(msg, '{TENANT_REGEX}')"
        return int(json.loads(self.execute(f"SELECT count() FROM logs WHERE {condition}"))["data"][0][0])

    def decode_rows(self, rows: bytes) -> list[LineKey]:
        return [(row[0], int(row[1])) for row in json.loads(rows)["data"]]


class DuckDb(Engine):
    name = "DuckDB"
    SELECT_ROWS = "SELECT host, epoch_us(ts), * EXCLUDE (host, ts) FROM logs"

    def __init__(self, directory: str, thread_count: int) -> None:
        self.connection = duckdb.connect(f"{directory}/logs.duckdb", config={"threads": thread_count})
        self.execute("SET enable_progress_bar = false")

    def load_logs(self, log_glob: str) -> None:
        attributes = ["method", "route", "tenant", "user", "duration_ms", "item_count", "depot", "weight_kg", "sku"]
        attributes += ["version", "amount_cents", "currency", "provider", "attempt", "pause_ms", "heap_mb", "shard"]
        text_columns = ["trace_id", "span_id", "parent_span_id", "level", "service", "host", "msg", *attributes]
        columns = {"ts": "TIMESTAMP", "status": "SMALLINT", **dict.fromkeys(text_columns, "VARCHAR")}
        self.execute(f"""
            CREATE OR REPLACE TABLE logs AS
            SELECT ts, trace_id::UUID AS trace_id, ('0x' || span_id)::UBIGINT AS span_id,
                ('0x' || parent_span_id)::UBIGINT AS parent_span_id, level, service, host, msg, status,
                concat_ws(' ', {", ".join(f"source.{name}" for name in attributes)}) AS attributes
            FROM read_json('{log_glob}', format = 'newline_delimited', columns = {columns}) source""")
        self.execute("CREATE INDEX trace_index ON logs (trace_id)")
        self.execute("CHECKPOINT")

    def execute(self, statement: str) -> list[tuple[Any, ...]]:
        return list(self.connection.execute(statement).fetchall())

    def find_traces(self, statement: str) -> tuple[int, list[str]]:
        count, trace_ids = self.execute(f"SELECT count(*), max_by(trace_id, t, {LIMIT}) FROM ({statement})")[0]
        return count, [trace_id.hex for trace_id in trace_ids or []]

    def find_flagship(self) -> tuple[int, list[str]]:
        return self.find_traces(f"""
            WITH r AS (
                SELECT trace_id, ts, ts - lag(ts) OVER (PARTITION BY trace_id ORDER BY ts) distance
                FROM logs WHERE {RETRY})
            SELECT trace_id, max(f.ts) t FROM (SELECT trace_id, ts FROM logs WHERE {FAILURE}) f JOIN r USING (trace_id)
            WHERE distance <= INTERVAL 2 SECOND AND f.ts >= r.ts GROUP BY 1""")

    def find_broad_join(self) -> tuple[int, list[str]]:
        select = "SELECT trace_id, ts FROM logs"
        return self.find_traces(f"""
            SELECT trace_id, max(c.ts) t FROM ({select} WHERE {COMPLETED}) c
            JOIN ({select} WHERE {RECEIVED}) g USING (trace_id)
            WHERE epoch_us(c.ts) - epoch_us(g.ts) BETWEEN 0 AND 50000 GROUP BY 1""")

    def fetch_traces(self, trace_ids: list[str]) -> list[tuple[Any, ...]]:
        literals = ", ".join(f"'{trace_id}'::UUID" for trace_id in trace_ids)
        return self.execute(f"{self.SELECT_ROWS} WHERE trace_id IN ({literals})")

    def count_lines(self, condition: str) -> int:
        return int(self.execute(f"SELECT count(*) FROM logs WHERE {condition}")[0][0])

    def search_lines(self, condition: str) -> RawResult:
        rows = self.execute(f"{self.SELECT_ROWS} WHERE {condition} ORDER BY ts DESC LIMIT {LIMIT}")
        return len(rows) if len(rows) < LIMIT else self.count_lines(condition), rows

    def search_order(self, order: str) -> RawResult:
        return self.search_lines(f"contains(msg, '{order}')")

    def count_regex(self) -> int:
        return self.count_lines(f"contains(msg, 'tenant t-8') AND regexp_matches(msg, '{TENANT_REGEX}')")

    def decode_rows(self, rows: list[tuple[Any, ...]]) -> list[LineKey]:
        return [(row[0], row[1]) for row in rows]


def main() -> None:
    engine_name, directory, thread_count, log_glob = sys.argv[1:]
    engine_classes: dict[str, Callable[[str, int], Engine]] = {"clickhouse": ClickHouse, "duckdb": DuckDb}
    engine = engine_classes[engine_name](directory, int(thread_count))
    load_record = Path(directory, "load.json")
    if not load_record.exists():
        start, cpu_start = time.perf_counter(), time.process_time()
        engine.load_logs(log_glob)
        load_time = {"seconds": time.perf_counter() - start, "cpu_seconds": time.process_time() - cpu_start}
        load_record.write_text(json.dumps(load_time))
    print(load_record.read_text(), flush=True)
    for line in sys.stdin:
        request = json.loads(line)
        print(json.dumps(engine.time_query(request["name"], request["argument"])), flush=True)


if __name__ == "__main__":
    main()
