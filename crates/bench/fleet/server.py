"""Runs one server of a generated fleet, as root on a machine of its own."""

import argparse
import json
import lzma
import os
import shutil
import signal
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from clock import measure_offset
from plan import Plan
from timings import read_counters, reduce_log

GZIP_HISTORY_SECONDS = 3 * 3600
FAULT_LEAD_SECONDS = 3
FIRST_PAUSE_SECONDS = [5, 15]
PAUSE_INTERVAL_SECONDS = 30


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(int(seconds), UTC).isoformat()


def sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - time.time()))


class Server:
    def __init__(self, fleet_directory: Path, node: int) -> None:
        self.plan = Plan.load(fleet_directory)
        self.node = node
        self.name = self.plan.names[node]
        self.config_directory = fleet_directory / "cluster/nodes" / self.name
        self.log_directory = Path(self.plan.data_directory, "logs", self.name)
        self.state_directory = Path(self.plan.data_directory, "state", self.name)
        self.run_directory = Path(self.plan.data_directory, "run", self.name)

    def start_process(self, label: str, *words: str | Path) -> subprocess.Popen[bytes]:
        with (self.run_directory / f"{label}.log").open("ab") as log:
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.run_directory / f"{label}.pid").write_text(str(process.pid))
        return process

    def read_pid(self, label: str) -> int:
        return int((self.run_directory / f"{label}.pid").read_text())

    def start_generator(self, label: str, directory: Path, *options: str) -> subprocess.Popen[bytes]:
        words = ["insitu", "generate", *self.plan.list_fleet_options(), f"--only={self.node}", "--live"]
        return self.start_process(label, *words, f"--logs={directory}", *options)

    def start(self, since: float, rotation_time: float) -> None:
        """Writes the history, and then starts the agent."""
        self.run_directory.mkdir(parents=True)
        if self.node in self.plan.unindexed:
            since -= GZIP_HISTORY_SECONDS
        options = [f"--since={format_time(since)}", f"--rotate-at={format_time(rotation_time)}", "--gzip-level=1"]
        generator = self.start_generator("generator", self.log_directory.parent, *options)
        # It prints a line once the history is written.
        while not (self.run_directory / "generator.log").stat().st_size:
            time.sleep(0.5)
        if generator.poll() is not None:
            raise SystemExit((self.run_directory / "generator.log").read_text())
        config = 'log_level = "debug"\n' + (self.config_directory / "agent.toml").read_text()
        if self.node in self.plan.hung_disk:
            mirror = self.run_directory / "mirror"
            mirror.mkdir()
            self.start_process(
                "mirror", "bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", self.log_directory, mirror
            )
            time.sleep(2)
            config = config.replace(str(self.log_directory), str(mirror))
        (self.config_directory / "run.toml").write_text(config)
        self.start_agent()

    def start_agent(self) -> None:
        self.start_process("agent", "insitu", "agent", "--config", self.config_directory / "run.toml")

    def restart_agent(self, deletes_index: bool) -> None:
        os.kill(self.read_pid("agent"), signal.SIGKILL)
        time.sleep(0.5)
        if deletes_index:
            shutil.rmtree(self.state_directory / "index")
        self.start_agent()

    def start_faults(self, start: float) -> list[subprocess.Popen[bytes]]:
        """Returns the processes that the caller must kill. Slow disks and packet loss are set from outside."""
        plan = self.plan
        if self.node in plan.unindexed:
            self.restart_agent(deletes_index=True)
        if self.node in plan.slow_disk:
            Path("/proc/sys/vm/drop_caches").write_text("3")
        busy_options = ["--load=1", "--threads=4"] if self.node in plan.saturated else []
        processes = [self.start_process("busy", "insitu-bench", "busy", *busy_options)]
        if self.node in plan.flooded:
            link_directory = self.run_directory / f"flood-{start}"
            link_directory.mkdir()
            (self.log_directory / link_directory.name).mkdir()
            (link_directory / self.name).symlink_to(self.log_directory / link_directory.name)
            options = ["--seed=2", "--gigabytes-per-day=2000", "--history=2s", "--rotate=1000d"]
            processes.append(self.start_generator("flood", link_directory, *options))
        if self.node in plan.hung_disk:
            os.kill(self.read_pid("mirror"), signal.SIGSTOP)
        return processes

    def start_pauses(self, start: float, end: float) -> None:
        if self.node in self.plan.paused:
            first_pause = start + FIRST_PAUSE_SECONDS[self.plan.paused.index(self.node)]
            sleep_until(first_pause)
            options = [f"--pid={self.read_pid('agent')}", f"--count={int(end - first_pause) // PAUSE_INTERVAL_SECONDS}"]
            self.start_process("pause", "insitu-bench", "pause", *options)

    def run_stage(self, arguments: argparse.Namespace) -> None:
        start, end = arguments.start_at, arguments.start_at + arguments.duration
        offsets = [measure_offset(arguments.clock)]
        sleep_until(start - FAULT_LEAD_SECONDS)
        processes = self.start_faults(start) if arguments.incident else []
        sleep_until(start)
        counters = [read_counters(self.read_pid("agent"))]
        if arguments.incident:
            self.start_pauses(start, end + arguments.grace)
        sleep_until(end)
        counters.append(read_counters(self.read_pid("agent")))
        sleep_until(end + arguments.grace)
        for process in processes:
            process.kill()
        if self.node in self.plan.hung_disk:
            os.kill(self.read_pid("mirror"), signal.SIGCONT)
        offsets.append(measure_offset(arguments.clock))
        result = reduce_log(self.run_directory / "agent.log", start - 1, end + arguments.grace)
        result |= {"node": self.node, "offsets": offsets, "counters": counters}
        arguments.output.write_bytes(lzma.compress(json.dumps(result, separators=(",", ":")).encode()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Times are in seconds since the epoch.")
    parser.add_argument("--fleet", type=Path, required=True, help="the output of plan.py")
    parser.add_argument("--node", type=int, required=True, help="this server's index")
    commands = parser.add_subparsers(dest="command", required=True)
    start = commands.add_parser("start", help="write the logs, and start the log writer and the agent")
    start.add_argument("--since", type=int, required=True)
    start.add_argument("--rotate-at", type=int, required=True)
    restart = commands.add_parser("restart", help="restart the agent, for example in another build")
    restart.add_argument("--delete-index", action="store_true")
    stage = commands.add_parser("stage", help="record this server's times during a load")
    stage.add_argument("--start-at", type=int, required=True)
    stage.add_argument("--duration", type=int, required=True)
    stage.add_argument("--grace", type=int, default=2, help="for how long the faults outlast the load")
    stage.add_argument("--incident", action="store_true", help="with this server's faults")
    stage.add_argument("--clock", required=True, help="the HOST:PORT of clock.py")
    stage.add_argument("--output", type=Path, required=True, help="a file for report.py")
    arguments = parser.parse_args()
    server = Server(arguments.fleet, arguments.node)
    if arguments.command == "start":
        server.start(arguments.since, arguments.rotate_at)
    elif arguments.command == "restart":
        server.restart_agent(arguments.delete_index)
    else:
        server.run_stage(arguments)


if __name__ == "__main__":
    main()
