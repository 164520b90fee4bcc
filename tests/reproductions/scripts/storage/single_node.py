"""Runs one-node clusters on loopback, so that an indexed and an unindexed agent can read the same logs."""

import contextlib
import gzip
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.environ["INSITU_BINARY"]
ADDRESS = f"127.113.{os.getpid() % 250}.{os.getpid() // 250 % 250 + 1}"
IS_CONTROL = "--control" in sys.argv
clusters = []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def find_free_port():
    """Returns a port below the ephemeral range that is free on ADDRESS and that no other cluster of this process
    has.
    """
    for port in range(23000 + len(clusters), 32000):
        with socket.socket() as probe:
            try:
                probe.bind((ADDRESS, port))
            except OSError:
                continue
        if all(cluster.port != port for cluster in clusters):
            return port
    raise RuntimeError(f"no free port on {ADDRESS}")


class Cluster:
    """One agent named `n1`. `settings` goes into [defaults], and `source` into its [[source]] table."""

    def __init__(self, root, name, paths, settings="", source="", binary=BINARY):
        self.directory, self.binary, self.process = f"{root}/{name}", binary, None
        self.port = find_free_port()
        self.index_directory = f"{self.directory}/state/index"
        clusters.append(self)
        os.makedirs(self.directory, exist_ok=True)
        self.write_config(paths, settings, source)

    def write_config(self, paths, settings="", source=""):
        with open(f"{self.directory}/inventory.toml", "w") as file:
            file.write(
                f'[defaults]\nlimits.scan_threads = 2\n{settings}\n[[node]]\nname = "n1"\naddress = '
                f'"{ADDRESS}:{self.port}"\n'
                f'state_directory = "{self.directory}/state"\n[[node.source]]\npaths = {json.dumps(paths)}\n{source}\n'
            )
        subprocess.run(
            [
                self.binary,
                "init",
                "--inventory",
                f"{self.directory}/inventory.toml",
                "--dir",
                f"{self.directory}/cluster",
            ],
            check=True,
            capture_output=True,
        )

    def start_agent(self, prefix=(), environment=None):
        command = [*prefix, self.binary, "agent", "--config", f"{self.directory}/cluster/nodes/n1/agent.toml"]
        with open(f"{self.directory}/agent.stderr", "ab") as errors:
            self.process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=errors, env={**os.environ, **(environment or {})}
            )
        if self.process.stdout.readline() != b"ready\n":
            raise RuntimeError("the agent did not start: " + self.read_agent_log()[-500:])
        return self

    def stop_agent(self, signal_number=signal.SIGKILL):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process.stdout.close()
            self.process = None

    def read_agent_log(self):
        with open(f"{self.directory}/agent.stderr", errors="replace") as file:
            return file.read()

    def list_panics(self):
        """Returns the text of each panic in the agent's log."""
        return re.findall(r".*panicked.*\n.*", self.read_agent_log())

    def run_command(self, *arguments, timeout=120):
        command = [self.binary, arguments[0], "--config", f"{self.directory}/cluster/client.toml", *arguments[1:]]
        return subprocess.run(command, capture_output=True, timeout=timeout)

    def run_query(self, command, *arguments):
        """Returns the records before the summary, and the summary."""
        result = self.run_command(command, "-o", "ndjson", *arguments)
        records = [json.loads(line) for line in result.stdout.split(b"\n") if line]
        if not records or records[-1].get("type") != "summary":
            return records, {
                "status": f"exit {result.returncode}",
                "error": result.stderr.decode(errors="replace")[:300],
            }
        return records[:-1], records[-1]

    def count_events(self, filter_text, *arguments):
        """Returns (status, count) over the whole retention."""
        _, summary = self.run_query("search", "--since", "all", "-n", "0", *arguments, "--", filter_text)
        return summary["status"], summary.get("count", {}).get("total")

    def wait_until_indexed(self, timeout=120):
        result = self.run_command("status", "--wait-indexed", timeout=timeout)
        if result.returncode not in (0, 3):
            raise RuntimeError(f"status --wait-indexed failed: {result.stderr!r}")


@contextlib.contextmanager
def create_root():
    root = tempfile.mkdtemp(prefix="insitu-storage-", dir=os.environ.get("SCRATCH_DIRECTORY"))
    os.makedirs(f"{root}/logs")
    try:
        yield root
    finally:
        for cluster in clusters:
            cluster.stop_agent()
        shutil.rmtree(root, ignore_errors=True)


def format_time(seconds, digits=6):
    microseconds = round(seconds * 1e6)
    fraction = f".{microseconds % 1000000:06d}"[: digits + 1] if digits else ""
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(microseconds // 1000000)) + fraction + "Z"


def write_log(path, lines, modified=None):
    """Writes `lines`, with gzip if `path` ends in .gz, and sets the modification time to `modified`."""
    content = "".join(line + "\n" for line in lines).encode()
    with open(path, "wb") as file:
        file.write(gzip.compress(content, 1) if path.endswith(".gz") else content)
    if modified is not None:
        os.utime(path, (modified, modified))


def list_gaps(summary):
    """Returns the gaps of all nodes, except for `before_oldest_log`."""
    return [
        gap for node in summary["coverage"]["nodes"] for gap in node["gaps"] if gap["reason"] != "before_oldest_log"
    ]


def run_check(check):
    """Calls check(root, is_control), which returns (expected, observed, is_correct), and exits with 0, 1 or 2."""
    try:
        with create_root() as root:
            expected, observed, is_correct = check(root, IS_CONTROL)
    except Exception as error:
        traceback.print_exc()
        print(f"harness failure: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; observed: {observed}")
    sys.exit(0 if is_correct else 1)


def create_lines(start_time, line_count, message="request done", step=1):
    """Returns `line_count` text lines that are `step` seconds apart."""
    return [f"{format_time(start_time + index * step, 3)} INFO {message} n={index}" for index in range(line_count)]


def append_lines(path, lines):
    with open(path, "a") as file:
        file.write("".join(line + "\n" for line in lines))


def count_window(cluster, since, until, filter_text="*"):
    """Returns the status, the count and the reasons of the gaps of a search in [since, until)."""
    _, summary = cluster.run_query(
        "search", "-n", "0", "--since", format_time(since), "--until", format_time(until), "--", filter_text
    )
    return summary["status"], summary["count"]["total"], [gap["reason"] for gap in list_gaps(summary)]


def check_lost_window(cluster, window, line_count, filter_text="*", is_intact_in_control=False):
    """Returns the result of a check that `window` either has its `line_count` lines or a gap.

    A control must have only a `deleted` gap, or with `is_intact_in_control` all lines and no gap.
    """
    observed = count_window(cluster, *window, filter_text)
    if IS_CONTROL:
        expected = ("complete", line_count, []) if is_intact_in_control else ("partial", 0, ["deleted"])
        return f"(status, count, gaps) = {expected}", observed, observed == expected
    return (
        f"{line_count} lines or a gap",
        f"(status, count, gaps) = {observed}",
        observed[1] == line_count or bool(observed[2]),
    )
