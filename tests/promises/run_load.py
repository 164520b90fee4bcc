"""Runs queries on real agents under writes, logrotate and faults, records them, and checks the record.

Exits with 0 if every promise held, with 1 after a violation, and with 2 if the harness failed. The seed fixes the
logs and each thread's choices, but not their timing.
"""

import argparse
import glob
import heapq
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from checker import check_directory
from fleet import Fleet, Stream
from history import (
    LINKED_KIND,
    NEVER,
    SECOND,
    UNDATED_KIND,
    Event,
    Fault,
    History,
    Query,
    format_trace_id,
    get_micros,
    save_output,
)
from patterns import PATTERNS

HISTORY_DURATION = 600 * SECOND
CLIENT_TIMEOUT_SECONDS = 150


class Load:
    def __init__(self, options: argparse.Namespace, root: Path, record_directory: Path) -> None:
        self.options, self.record_directory = options, record_directory
        generator = self.create_generator("fleet")
        nodes = [f"n{index:02}" for index in range(options.nodes)]
        readers = {node: [node] for node in nodes}
        readers |= {f"shared{index}": generator.sample(nodes, 2) for index in range(options.shared_directories)}
        self.history = History(readers)
        self.fleet = Fleet(root, self.history, options.rotation_counts, options.mounts)
        self.node_locks = {node: threading.Lock() for node in nodes}
        self.first_time = get_micros() - HISTORY_DURATION - 60 * SECOND
        self.trace_count = 0
        self.faults_ended, self.ended = threading.Event(), threading.Event()

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.options.seed} {purpose}")

    def plan_request(self, generator: random.Random, start: int) -> list[tuple[int, int, str, str]]:
        """Returns the time, trace, kind and directory of each event. A request lasts under 2.5 s."""
        kinds = ["started", *["retrying"] * generator.choice([0, 0, 1, 2, 3])]
        kinds += generator.choices([["charged"], ["failed"], [], ["failed", "retrying"]], [6, 2, 1, 1])[0]
        kinds += [LINKED_KIND] * (generator.random() < 0.3)
        times = itertools.accumulate((generator.randrange(2_000, 400_000) for _ in kinds), initial=start)
        self.trace_count += 1
        directories = generator.choices(list(self.history.readers), k=len(kinds))
        return list(zip(times, itertools.repeat(self.trace_count), kinds, directories, strict=False))

    def create_event(self, directory: str, stream: str, kind: str, trace: int, micros: int) -> Event:
        self.history.events.append(Event(len(self.history.events), directory, stream, kind, trace, micros))
        return self.history.events[-1]

    def write_old_logs(self) -> None:
        """The first nine tenths are in logs that no fault changes, so that exports stay long."""
        generator, count = self.create_generator("old logs"), self.options.old_traces
        starts = (self.first_time + index * HISTORY_DURATION // count for index in range(count))
        events, previous = defaultdict(list), 0
        for micros, trace, kind, directory in sorted(row for it in starts for row in self.plan_request(generator, it)):
            previous = max(micros, previous + 1)
            stream = "static" if trace < 0.9 * count else "app"
            events[directory, stream].append(self.create_event(directory, stream, kind, trace, previous))
        for key, stream_events in events.items():
            self.fleet.streams[key].append_events(stream_events)
            os.utime(self.fleet.streams[key].path, ns=(stream_events[-1].time * 1000,) * 2)

    def write_live_logs(self) -> None:
        generator, next_start = self.create_generator("live logs"), get_micros()
        planned: list[tuple[int, int, str, str]] = []
        while not self.ended.wait(0.002):
            while next_start < get_micros():
                for row in self.plan_request(generator, next_start):
                    heapq.heappush(planned, row)
                if generator.random() < 0.5:
                    heapq.heappush(planned, (next_start, 0, UNDATED_KIND, generator.choice(list(self.history.readers))))
                next_start += SECOND // self.options.traces_per_second
            while planned and planned[0][0] < get_micros():
                _, trace, kind, directory = heapq.heappop(planned)
                stream = "job" if kind == UNDATED_KIND else "app"
                event = self.create_event(directory, stream, kind, trace, get_micros())
                self.fleet.streams[directory, stream].append_events([event])

    @contextmanager
    def record_fault(self, kind: str, target: str) -> Iterator[None]:
        fault = Fault(kind, target, get_micros(), NEVER)
        self.history.faults.append(fault)
        yield
        fault.end = get_micros()

    @contextmanager
    def change_stream(self, kind: str, stream: Stream) -> Iterator[None]:
        with stream.lock, self.record_fault(kind, f"{stream.path.parent.name}/{stream.path.stem}"):
            start = get_micros()
            yield
            stream.record_losses(start)

    def rotate_logs(self) -> None:
        generator = self.create_generator("rotations")
        streams = [stream for (_, name), stream in self.fleet.streams.items() if name != "static"]
        while not self.faults_ended.wait(self.options.rotation_period / len(streams)):
            stream = generator.choice(streams)
            # The names of `dateext` have whole seconds.
            if time.time() - stream.rotated > 1.5:
                with self.change_stream(f"rotate {stream.mode}", stream):
                    stream.run_logrotate(self.fleet.root / "logrotate.conf")

    def inject_fault(self, kind: str, node: str, generator: random.Random) -> None:
        fleet, duration = self.fleet, generator.choice([0.05, 0.3, 0.8, 1.5, self.options.max_outage])
        if kind in ("delete", "truncate"):
            stream = fleet.streams[node, "app"]
            with self.change_stream(kind, stream):
                rotations = [path for path in stream.list_files() if path != stream.path]
                if kind == "delete" and len(rotations) > 1:
                    generator.choice(rotations[:-1]).unlink()
                elif kind == "truncate" and stream.path.exists():
                    os.truncate(stream.path, 0)
        elif kind in ("pause", "hang"):
            process = fleet.agents[node] if kind == "pause" else fleet.mounts[node]
            with self.record_fault(kind, node):
                process.send_signal(signal.SIGSTOP)
                time.sleep(duration)
                process.send_signal(signal.SIGCONT)
        else:
            with self.record_fault(kind, node):
                fleet.stop_agent(node, signal.SIGTERM if kind == "restart" else signal.SIGKILL)
                if kind in ("lose-state", "rebuild"):
                    shutil.rmtree(fleet.root / "state" / node)
                for stream in [fleet.streams[node, "app"], fleet.streams[node, "job"]] * (kind == "rebuild"):
                    with self.change_stream("wipe", stream), stream.write_lock:
                        for path in stream.list_files():
                            path.unlink()
                        stream.path.touch()
                time.sleep(duration)
                fleet.start_agents([node])

    def inject_faults(self, thread_index: int) -> None:
        generator = self.create_generator(f"faults {thread_index}")
        while not self.faults_ended.wait(generator.uniform(0, 2 * self.options.fault_period)):
            kind = generator.choice(self.options.faults.split(","))
            node = generator.choice(list(self.fleet.mounts) if kind == "hang" else self.fleet.nodes)
            with self.node_locks[node]:
                self.inject_fault(kind, node, generator)

    def build_query(self, name: str, generator: random.Random) -> Query:
        command = generator.choice(["search"] * 4 + ["traces"] * 4 + ["stats", "patterns", "trace"])
        now = get_micros()
        since = generator.choice([now - 10 * SECOND, now - 40 * SECOND, now - 150 * SECOND, self.first_time])
        query = Query(name, command, generator.choice(["started", "retrying", "failed"]), since)
        if generator.random() < 0.25:
            query.until = generator.randrange(since + 1, now)
        if command == "trace":
            trace = generator.randrange(max(self.trace_count - 3000, 1), self.trace_count)
            query = Query(name, command, format_trace_id(trace), self.first_time)
        elif command == "traces":
            query.text = generator.choice(sorted(PATTERNS))
            query.flags += ["--settle", "5s", "--margin", "10s", "--lookback", "10s"]
            query.flags += generator.choice([[], ["--clock-skew", "0"]])
            query.flags += generator.choice([[], [], ["--plan-owner-count", "3"]])
        elif generator.random() < 0.2:
            # The time of an undated line is an estimate, so these windows have no edge near one.
            query = Query(name, command, UNDATED_KIND, self.first_time)
        if command == "stats":
            query.flags += ["--by", "node"]
        if command in ("search", "traces"):
            query.limit = generator.choice([0, 20, 100, 100, 500, NEVER, NEVER])
            query.flags += ["--reverse"] * (generator.random() < 0.3)
        if command not in ("search", "traces") or query.limit != NEVER:
            query.flags += ["--revisions"] * (generator.random() < 0.5)
        query.flags += generator.choice([[], [], ["--stall-timeout", "10s"]])
        if self.options.faults and generator.random() < 0.1:
            query.flags += ["--timeout", generator.choice(["50ms", "300ms", "1s"])]
        return query

    def start_client(self, query: Query) -> subprocess.Popen[bytes]:
        environment = dict(os.environ)
        if self.options.client_clock_offset:
            environment["LD_PRELOAD"] = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0]
            environment["FAKETIME"] = f"{self.options.client_clock_offset:+d}"
            environment["FAKETIME_DONT_FAKE_MONOTONIC"] = "1"
        query.start = get_micros()
        command = self.fleet.build_command(query.build_arguments())
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment)

    def record_client(self, query: Query, process: subprocess.Popen[bytes], timeout: float) -> None:
        try:
            stdout, stderr = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            stdout, stderr = b"", b"no result within the harness's timeout" + process.communicate()[1]
        query.end, query.exit_code, query.stderr = get_micros(), process.returncode, stderr[-500:].decode()
        save_output(self.record_directory, query, stdout)
        self.history.queries.append(query)

    def run_queries(self, thread_index: int) -> None:
        generator = self.create_generator(f"queries {thread_index}")
        for number in itertools.count():
            if self.ended.wait(self.options.query_period):
                return
            query = self.build_query(f"query-{thread_index}-{number}", generator)
            process = self.start_client(query)
            if query.limit == NEVER and query.command in ("search", "traces") and generator.random() < 0.4:
                # An unread pipe keeps the export open across faults.
                time.sleep(generator.uniform(0, 3))
            self.record_client(query, process, CLIENT_TIMEOUT_SECONDS)

    def run_follower(self, kind: str) -> None:
        query = Query(f"follow-{kind}", "follow", kind, self.first_time)
        process = self.start_client(query)
        timer = threading.Timer(
            self.options.seconds + self.options.max_outage + 3, process.send_signal, [signal.SIGINT]
        )
        timer.start()
        self.record_client(query, process, timer.interval + CLIENT_TIMEOUT_SECONDS)
        timer.cancel()

    def run_all(self) -> None:
        options = self.options
        self.write_old_logs()
        with ThreadPoolExecutor(max_workers=64) as executor:
            try:
                futures = [executor.submit(self.write_live_logs)]
                self.fleet.start_all()
                followers = [executor.submit(self.run_follower, kind) for kind in ("retrying", UNDATED_KIND)]
                futures += [executor.submit(self.run_queries, index) for index in range(options.clients)]
                # A fault during a follower's first search is bug 1452 or 1460.
                time.sleep(2)
                futures += [executor.submit(self.rotate_logs)] if options.rotation_period > 0 else []
                fault_thread_count = options.fault_threads if options.faults else 0
                futures += [executor.submit(self.inject_faults, index) for index in range(fault_thread_count)]
                time.sleep(options.seconds - 2)
                self.faults_ended.set()
                for follower in followers:
                    follower.result()
                self.ended.set()
                for future in futures:
                    future.result()
                for node in self.fleet.nodes:
                    self.fleet.stop_agent(node, signal.SIGKILL)
            finally:
                self.faults_ended.set()
                self.ended.set()
                executor.shutdown()
                self.fleet.stop_all()
        self.history.save_to(self.record_directory)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--record-directory", type=Path, help="keeps the record, and the agents' files, there")
    parser.add_argument(
        "--faults",
        default="pause,pause,kill,restart,delete,truncate",
        help="also lose-state, rebuild, and hang with --mounts; empty for none",
    )
    parser.add_argument("--rotation-counts", type=int, nargs="+", default=[2, 4, 99], help="logrotate's `rotate`")
    for name, default, description in [
        ("seed", 1, "of all random choices"),
        ("seconds", 32, "duration of the faults"),
        ("nodes", 13, "number of agents"),
        ("shared-directories", 0, "directories that two agents read"),
        ("mounts", 0, "log directories on bindfs"),
        ("old-traces", 6_000, "requests that are on disk at the start"),
        ("traces-per-second", 100, "rate of new requests"),
        ("clients", 3, "concurrent queries, besides two followers"),
        ("fault-threads", 2, "concurrent faults"),
        ("client-clock-offset", 0, "seconds; needs libfaketime"),
        ("fault-period", 1.5, "mean seconds between the faults of one thread"),
        ("max-outage", 3.0, "seconds"),
        ("query-period", 0.1, "seconds between the queries of one client"),
        ("rotation-period", 10.0, "mean seconds between the rotations of one log; 0 for none"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=description)
    return parser.parse_args()


def run_and_check(options: argparse.Namespace) -> int:
    with tempfile.TemporaryDirectory(prefix="insitu-load-") as scratch_directory:
        record_directory = (options.record_directory or Path(scratch_directory)).absolute()
        (record_directory / "fleet").mkdir(parents=True)
        Load(options, record_directory / "fleet", record_directory).run_all()
        return check_directory(record_directory)


if __name__ == "__main__":
    try:
        sys.exit(run_and_check(parse_options()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
