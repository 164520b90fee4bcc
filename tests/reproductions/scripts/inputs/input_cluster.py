"""Runs `insitu local` and `insitu serve` on a temporary directory of logs, and writes journals with a private
systemd-journald.
"""

import itertools
import json
import multiprocessing
import os
import re
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

TOKEN = "0123456789abcdef0123"
STARTUP_TIMEOUT_S = 60
QUERY_TIMEOUT_S = 60
SOCKET_DIRECTORY = "/run/systemd/journal"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
IS_CONTROL = "--control" in sys.argv
# The marks of all results of a run with --control.
control_marks = set()


def format_time(seconds):
    """Returns RFC 3339 in UTC with nine decimals."""
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{int(seconds % 1 * 1e9):09d}Z"


def format_record(**fields):
    return json.dumps(fields, separators=(",", ":"), ensure_ascii=False) + "\n"


def wait_until(description, predicate, timeout=STARTUP_TIMEOUT_S):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(0.05)
    return value


def list_marks(records, summary):
    """Returns each way in which a result is less than `complete`, exact and certain. `before_oldest_log` is no mark."""
    count, events = summary.get("count", {}), [event for record in records for event in record.get("events", [])]
    is_present_by_mark = {
        summary["status"]: summary["status"] != "complete",
        "inexact": not count.get("exact", True),
        "possible": count.get("possible"),
        "not_whole": any(not record.get("whole", True) for record in records),
        "possibly_old": any(record.get("possibly_old") for record in records),
        "possible_first_error": any(event.get("possible_first_error") for event in events),
    }
    gap_reasons = {gap["reason"] for node in summary["coverage"]["nodes"] for gap in node.get("gaps", [])}
    return {mark for mark, is_present in is_present_by_mark.items() if is_present} | gap_reasons - {"before_oldest_log"}


class Cluster:
    """One node, `node-1`, whose logs are in `log_directory`. `zone` is the `TZ` of all processes."""

    def __init__(self, zone="UTC"):
        self.binary = os.environ["INSITU_BINARY"]
        self.environment = {**os.environ, "TZ": zone, "INSITU_STALL_TIMEOUT": "10s", "INSITU_TOKEN": TOKEN}
        self.temporary_directory = tempfile.TemporaryDirectory(prefix="insitu-inputs-")
        self.root = Path(self.temporary_directory.name)
        self.log_directory = self.root / "logs" / "node-1"
        self.log_directory.mkdir(parents=True)
        self.environment["INSITU_CONFIG"] = str(self.root / "state" / "client.toml")
        self.processes = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes):
            process.terminate()
            process.wait()
        self.temporary_directory.cleanup()

    def write_log(self, name, text):
        path = self.log_directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text, encoding="utf-8")

    def write_journal(self, entries):
        """Writes `entries`, a list of (cgroup below the root, fields), to the node's journal. Needs root and
        `unshare`.
        """
        command = [
            "unshare",
            "--mount",
            "--net",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
            sys.executable,
            "-B",
            __file__,
            str(self.root),
        ]
        subprocess.run(command, input=json.dumps(entries), text=True, check=True, timeout=STARTUP_TIMEOUT_S)

    def start_process(self, *arguments):
        """Starts `insitu ARGUMENTS`, and returns its line that starts with `ready`."""
        output_path = self.root / f"{arguments[0]}.out"
        with output_path.open("wb") as output:
            self.processes.append(
                subprocess.Popen(
                    [self.binary, *arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env=self.environment,
                )
            )
        return wait_until(
            f"insitu {arguments[0]} prints ready", lambda: re.search(r"(?m)^ready.*\n", output_path.read_text())
        )[0]

    def start_agents(self):
        self.start_process("local", "--logs", self.root / "logs", "--state", self.root / "state")
        self.run_command("status", "--wait-indexed")

    def start_server(self, *arguments):
        self.server_url = re.search(
            r"http://[^/]+", self.start_process("serve", "--listen", "127.0.0.1:0", *arguments)
        )[0]

    def run_command(self, *arguments):
        return subprocess.run(
            [self.binary, *arguments], env=self.environment, capture_output=True, timeout=QUERY_TIMEOUT_S
        )

    def run_query(self, *arguments):
        """Returns the records before the summary, and the summary."""
        records = [json.loads(line) for line in self.run_command(*arguments, "--output", "ndjson").stdout.splitlines()]
        if IS_CONTROL:
            control_marks.update(list_marks(records[:-1], records[-1]))
        return records[:-1], records[-1]

    def send_request(self, path, **parameters):
        """Returns the status and the body."""
        request = urllib.request.Request(
            f"{self.server_url}{path}?{urllib.parse.urlencode(parameters)}",
            headers={"Authorization": f"Bearer {TOKEN}"},
        )
        try:
            with OPENER.open(request, timeout=QUERY_TIMEOUT_S) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def count_loki_lines(self, log_query):
        """Returns the number of lines of the last hour that match `log_query`, or None if the answer is a refusal or
        has a warning.
        """
        status, body = self.send_request("/loki/api/v1/query", query=f"sum(count_over_time({log_query} [1h]))")
        if status not in (200, 400):
            raise RuntimeError(f"{log_query} gave HTTP {status}: {body[:300]!r}")
        answer = json.loads(body)
        return (
            None
            if status == 400 or answer.get("warnings")
            else sum(int(series["value"][1]) for series in answer["data"]["result"])
        )


def run_check(check_behaviour):
    """`check_behaviour(is_control)` returns (is_correct, expected, observed). Exits with 0, 1 (bug) or 2 (harness
    error).

    A control fails if any of its results has a mark.
    """
    try:
        is_correct, expected, observed = check_behaviour(IS_CONTROL)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    if control_marks:
        is_correct, observed = False, f"the control has the marks {sorted(control_marks)}; {observed}"
    print(f"expected: {expected}\nobserved: {observed}")
    sys.exit(0 if is_correct else 1)


def send_entries(root, cgroup, entries):
    """Sends `entries` from the calling process, which journald attributes to `cgroup` by reading /proc/PID/cgroup."""
    cgroup_path = root / f"cgroup-{os.getpid()}"
    cgroup_path.write_text(f"1:name=systemd:/{cgroup}\n0::/{cgroup}\n")
    subprocess.run(["mount", "--bind", cgroup_path, f"/proc/{os.getpid()}/cgroup"], check=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
        sender.connect(f"{SOCKET_DIRECTORY}/socket")
        for fields in entries:
            values = {name: str(value).encode() for name, value in fields.items()}
            sender.send(
                b"".join(
                    name.encode() + b"\n" + struct.pack("<Q", len(value)) + value + b"\n"
                    for name, value in values.items()
                )
            )
    subprocess.run(["journalctl", "--sync"], check=True)


def run_journald(root, entries):
    """Runs as PID 1 of new namespaces, with its own /run, /var/log and machine ID. One process sends each run of
    entries of one cgroup.
    """
    if os.getpid() != 1:
        raise RuntimeError("run_journald needs new namespaces: call Cluster.write_journal")
    (root / "machine-id").write_text("0123456789abcdef0123456789abcdef\n")
    (root / "logs" / "node-1" / "journal").mkdir()
    for arguments in (
        ["-t", "tmpfs", "none", "/run"],
        ["--bind", root / "logs" / "node-1", "/var/log"],
        ["--bind", root / "machine-id", "/etc/machine-id"],
    ):
        subprocess.run(["mount", *arguments], check=True)
    os.makedirs(SOCKET_DIRECTORY)
    os.makedirs("/run/systemd/journald.conf.d")
    Path("/run/systemd/journald.conf.d/zz.conf").write_text(
        "[Journal]\nStorage=persistent\nReadKMsg=no\nAudit=\nRateLimitBurst=0\nForwardToSyslog=no\n"
        "ForwardToWall=no\nSystemKeepFree=0\n"
    )
    journald = subprocess.Popen(
        [os.environ.get("INSITU_JOURNALD", "/lib/systemd/systemd-journald")],
        env={**os.environ, "SYSTEMD_LOG_TARGET": "null"},
    )
    wait_until("journald listens", lambda: os.path.exists(f"{SOCKET_DIRECTORY}/io.systemd.journal"))
    subprocess.run(["journalctl", "--flush"], check=True)
    for cgroup, run in itertools.groupby(entries, key=lambda entry: entry[0]):
        sender = multiprocessing.get_context("fork").Process(
            target=send_entries, args=(root, cgroup, [fields for _, fields in run])
        )
        sender.start()
        sender.join()
        if sender.exitcode != 0:
            raise RuntimeError(f"the sender for {cgroup} exited with {sender.exitcode}")
    journald.terminate()
    journald.wait()


if __name__ == "__main__":
    run_journald(Path(sys.argv[1]), json.load(sys.stdin))
