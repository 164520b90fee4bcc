"""Real agents, the logs that they read, and the faults of both."""

import gzip
import json
import lzma
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from history import NEVER, Event, History, get_micros

BINARY = os.environ.get("INSITU_BINARY", "insitu")
LOGROTATE = shutil.which("logrotate") or "/usr/sbin/logrotate"
ROTATION_MODES = [
    "create",
    "create;compress;delaycompress",
    "copytruncate",
    "create;compress",
    "copytruncate;compress",
    "create;dateext;dateformat -%Y%m%d-%s;compress;delaycompress",
    "create;olddir old;createolddir;compress",
    "copytruncate;compress;delaycompress",
    "nocreate;compress;delaycompress",
    "create;extension .log;compress",
    "copytruncate;dateext;dateformat -%Y%m%d-%s;olddir old;createolddir",
    "create;compress;compresscmd /usr/bin/xz;compressext .xz",
    "renamecopy;olddir old;createolddir",
]
# An immediate compression of a small undated log is bug 2101.
UNDATED_ROTATION_MODES = [mode for mode in ROTATION_MODES if "compress" not in mode or "delaycompress" in mode]


@dataclass
class Stream:
    """One log and its rotations. `lock` excludes other changes than appends."""

    path: Path
    mode: str
    rotation_count: int
    events: list[Event] = field(default_factory=list)
    lock: threading.Lock = field(default_factory=threading.Lock)
    write_lock: threading.Lock = field(default_factory=threading.Lock)
    descriptor: int | None = None
    rotated: float = 0

    def append_events(self, events: list[Event]) -> None:
        """Writes to the old file until the path has a new one, as a logger does that reopens on a signal."""
        with self.write_lock:
            if self.descriptor is not None and self.is_replaced(self.descriptor):
                os.close(self.descriptor)
                self.descriptor = None
            if self.descriptor is None:
                self.descriptor = os.open(self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
            os.write(self.descriptor, "".join(event.format_line() + "\n" for event in events).encode())
            written = get_micros()
            for event in events:
                event.written = written
            self.events += events

    def is_replaced(self, descriptor: int) -> bool:
        try:
            return self.path.stat().st_ino != os.fstat(descriptor).st_ino
        except FileNotFoundError:
            return not self.mode.startswith("create") or not self.lock.locked()

    def list_files(self) -> list[Path]:
        """Oldest first."""
        return sorted(self.path.parent.rglob(f"{self.path.stem}.*"), key=lambda path: path.stat().st_mtime_ns)

    def record_losses(self, start: int) -> None:
        """Marks the events that no file has as lost since `start`. The caller holds `lock`."""
        with self.write_lock:
            events = list(self.events)
        end, indexes = get_micros(), set[int]()
        for path in self.list_files():
            content = path.read_bytes()
            if path.suffix in (".gz", ".xz"):
                content = gzip.decompress(content) if path.suffix == ".gz" else lzma.decompress(content)
            indexes.update(map(int, re.findall(rb"event=(\d+)", content)))
        for event in events:
            if event.index not in indexes and event.lost_by == NEVER:
                event.lost_from, event.lost_by = start, end

    def run_logrotate(self, config_path: Path) -> None:
        directives = "\n".join([f"rotate {self.rotation_count}", "missingok", "notifempty", *self.mode.split(";")])
        config_path.write_text(f"{self.path} {{\n{directives}\n}}\n")
        subprocess.run([LOGROTATE, "--force", "--state", "/dev/null", config_path], capture_output=True)
        self.rotated = time.time()


class Fleet:
    """The agents of the first `mount_count` directories read them through bindfs, which needs root."""

    def __init__(self, root: Path, history: History, rotation_counts: list[int], mount_count: int) -> None:
        self.root, self.nodes = root, history.list_nodes()
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        self.mounts: dict[str, subprocess.Popen[bytes]] = {}
        self.streams: dict[tuple[str, str], Stream] = {}
        self.mounted_directories = list(history.readers)[:mount_count]
        for index, directory in enumerate(history.readers):
            (root / "logs" / directory).mkdir(parents=True)
            for name, modes in (("app", ROTATION_MODES), ("job", UNDATED_ROTATION_MODES), ("static", ["create"])):
                mode = modes[index % len(modes)]
                path = root / "logs" / directory / f"{name}.log"
                self.streams[directory, name] = Stream(path, mode, rotation_counts[index % len(rotation_counts)])
        host = f"127.112.{os.getpid() % 250 + 1}.{os.getpid() // 250 % 250 + 1}"
        inventory = "[defaults]\nlimits = { scan_threads = 2, network_threads = 2 }\n"
        for index, node in enumerate(self.nodes):
            paths = [
                f"{root}/{'mounts' if directory in self.mounted_directories else 'logs'}/{directory}/*.log"
                for directory, readers in history.readers.items()
                if node in readers
            ]
            inventory += f'[[node]]\nname = "{node}"\naddress = "{host}:{22000 + index}"\n'
            inventory += f'state_directory = "{root}/state/{node}"\n[[node.source]]\npaths = {json.dumps(paths)}\n'
        (root / "inventory.toml").write_text(inventory)
        command = [BINARY, "init", "--inventory", f"{root}/inventory.toml", "--dir", f"{root}/cluster"]
        subprocess.run(command, check=True, capture_output=True)

    def start_all(self) -> None:
        for directory in self.mounted_directories:
            mount_point = self.root / "mounts" / directory
            mount_point.mkdir(parents=True)
            command = ["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", f"{self.root}/logs/{directory}"]
            self.mounts[directory] = subprocess.Popen([*command, mount_point])
            while not mount_point.is_mount():
                if self.mounts[directory].poll() is not None:
                    raise RuntimeError(f"bindfs did not mount {mount_point}")
                time.sleep(0.02)
        self.start_agents(self.nodes)
        subprocess.run(self.build_command(["status", "--wait-indexed"]), capture_output=True, timeout=120)

    def start_agents(self, nodes: list[str]) -> None:
        for node in nodes:
            with open(self.root / f"{node}.stderr", "ab") as stderr:
                command = [BINARY, "agent", "--config", f"{self.root}/cluster/nodes/{node}/agent.toml"]
                self.agents[node] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr)
        for node in nodes:
            stdout = self.agents[node].stdout
            if stdout is None or stdout.readline() != b"ready\n":
                raise RuntimeError(f"agent {node} did not start: {(self.root / f'{node}.stderr').read_text()[-600:]}")
            stdout.close()

    def stop_agent(self, node: str, signal_number: int) -> None:
        if self.agents[node].poll() is not None:
            raise RuntimeError(f"agent {node} has exited by itself with {self.agents[node].returncode}")
        self.agents[node].send_signal(signal_number)
        self.agents[node].wait(timeout=60)

    def stop_all(self) -> None:
        for directory, process in self.mounts.items():
            process.send_signal(signal.SIGCONT)
            subprocess.run(["umount", "--lazy", self.root / "mounts" / directory])
        for process in [*self.agents.values(), *self.mounts.values()]:
            process.kill()
            process.wait()

    def build_command(self, arguments: list[str]) -> list[str]:
        return [BINARY, *arguments, "--output", "ndjson", "--config", f"{self.root}/cluster/client.toml"]
