"""Starts agents on loopback in a temporary directory, runs queries, and measures the resident memory of each
process.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor

MEMORY_CAP_MB = 2500
# `MemoryMax` of packaging/insitu-agent.service.
UNIT_MEMORY_MAX_MB = 1024
# Twice the documented 256 MB of an agent under load.
ACCEPTED_PEAK_MB = 512
TOKEN = "0123456789abcdef0123"


def format_time(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{int(seconds % 1 * 1e6):06d}Z"


def format_trace_id(number):
    return "%032x" % ((number + 1) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128)


def format_span_id(number):
    return "%016x" % ((number + 1) * 0xC2B2AE3D27D4EB4F % 2**64)


def format_request_id(number):
    return "req-%016x" % ((number + 1) * 0xD6E8FEB86659FD93 % 2**64)


def format_word(number, length=4):
    """A word of `length` lower-case letters, which `patterns` does not mask."""
    return "".join(chr(97 + number // 26**index % 26) for index in range(length))


def format_event(seconds, **fields):
    return json.dumps({"time": format_time(seconds), **fields}, separators=(",", ":")) + "\n"


def read_status_field(pid, name):
    try:
        with open(f"/proc/{pid}/status") as file:
            for line in file:
                if line.startswith(name + ":"):
                    return int(line.split()[1])
    except OSError:
        pass
    return 0


class Cluster:
    """Each node reads ROOT/logs/NAME/*.log. A watchdog kills a process whose resident memory exceeds
    `memory_cap_mb`.
    """

    def __init__(
        self, node_names, user_names=(), defaults="", source_settings="", memory_cap_mb=MEMORY_CAP_MB, address_offset=0
    ):
        self.binary = os.environ["INSITU_BINARY"]
        self.root = tempfile.mkdtemp(prefix="insitu-limits-", dir=os.environ.get("SCRATCH_DIRECTORY"))
        self.node_names, self.memory_cap_mb = list(node_names), memory_cap_mb
        self.processes, self.capped_mb = {}, {}
        self.address = f"127.112.{os.getpid() % 250}.{(os.getpid() // 250 + 125 * address_offset) % 250 + 1}"
        text = f"[defaults]\n{defaults}\n"
        for index, name in enumerate(node_names):
            os.makedirs(f"{self.root}/logs/{name}", exist_ok=True)
            text += (
                f'[[node]]\nname = "{name}"\naddress = "{self.address}:{22000 + index}"\nmetrics_listen = '
                f'"{self.address}:{23000 + index}"\n'
                f'state_directory = "{self.root}/state/{name}"\n[[node.source]]\npaths = '
                f'["{self.root}/logs/{name}/*.log"]\n{source_settings}\n'
            )
        with open(f"{self.root}/inventory.toml", "w") as file:
            file.write(text)
        for arguments in [["init", "--inventory", f"{self.root}/inventory.toml"]] + [
            ["user", "add", name] for name in user_names
        ]:
            subprocess.run([self.binary, *arguments, "--dir", f"{self.root}/cluster"], check=True, capture_output=True)
        threading.Thread(target=self.enforce_memory_cap, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.remove()

    def enforce_memory_cap(self):
        while True:
            for name, process in list(self.processes.items()):
                resident_mb = read_status_field(process.pid, "VmRSS") // 1024
                if resident_mb > self.memory_cap_mb and process.returncode is None:
                    self.capped_mb[name] = resident_mb
                    os.kill(process.pid, signal.SIGKILL)
            time.sleep(0.02)

    def get_log_path(self, name, file_name="app.log"):
        return f"{self.root}/logs/{name}/{file_name}"

    def get_client_config(self, user="admin"):
        return f"{self.root}/cluster/users/{user}/client.toml"

    def spawn_agent(self, name, prefix=()):
        command = [*prefix, self.binary, "agent", "--config", f"{self.root}/cluster/nodes/{name}/agent.toml"]
        self.capped_mb.pop(name, None)
        with open(f"{self.root}/{name}.stderr", "ab") as error_file:
            self.processes[name] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=error_file)

    def wait_until_ready(self, name):
        if self.processes[name].stdout.readline() != b"ready\n":
            raise RuntimeError(f"agent {name} did not start: {self.read_diagnostics(name)[-500:]}")

    def start_agent(self, name, prefix=()):
        self.spawn_agent(name, prefix)
        self.wait_until_ready(name)

    def start_agents(self, prefix=()):
        for name in self.node_names:
            self.spawn_agent(name, prefix)
        for name in self.node_names:
            self.wait_until_ready(name)

    def start_server(self, *arguments):
        """Starts `insitu serve` as the process "serve"."""
        self.capped_mb.pop("serve", None)
        command = [
            self.binary,
            "serve",
            "--config",
            self.get_client_config(),
            "--listen",
            f"{self.address}:24000",
            "--token",
            TOKEN,
            *arguments,
        ]
        with open(f"{self.root}/serve.stderr", "ab") as error_file:
            self.processes["serve"] = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=error_file, env={**os.environ, "TMPDIR": self.root}
            )
        if not self.processes["serve"].stdout.readline().startswith(b"ready"):
            raise RuntimeError(f"serve did not start: {self.read_diagnostics('serve')[-500:]}")

    def open_url(self, path, timeout=100):
        request = urllib.request.Request(
            f"http://{self.address}:24000{path}", headers={"Authorization": f"Bearer {TOKEN}"}
        )
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout)

    def stop_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_diagnostics(self, name):
        with open(f"{self.root}/{name}.stderr", errors="replace") as file:
            return file.read()

    def read_metrics(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = (
            opener.open(f"http://{self.address}:{23000 + self.node_names.index(name)}/metrics", timeout=20)
            .read()
            .decode()
        )
        return {
            line.rsplit(" ", 1)[0].removeprefix("insitu_"): float(line.rsplit(" ", 1)[1])
            for line in text.splitlines()
            if line and not line.startswith("#")
        }

    def get_peak_mb(self, name):
        return self.capped_mb.get(name) or read_status_field(self.processes[name].pid, "VmHWM") // 1024

    def list_peaks_mb(self):
        return [self.get_peak_mb(name) for name in self.processes]

    def get_resident_mb(self, name):
        return read_status_field(self.processes[name].pid, "VmRSS") // 1024

    def get_input_bytes(self, name):
        with open(f"/proc/{self.processes[name].pid}/io") as file:
            return int(file.readline().split()[1])

    def get_cpu_seconds(self, name):
        with open(f"/proc/{self.processes[name].pid}/stat") as file:
            fields = file.read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def reset_peaks(self):
        for process in self.processes.values():
            try:
                with open(f"/proc/{process.pid}/clear_refs", "w") as file:
                    file.write("5")
            except OSError:
                pass

    def build_command(self, *arguments, user="admin"):
        return [
            self.binary,
            *arguments,
            *([] if "-o" in arguments else ["-o", "ndjson"]),
            "--config",
            self.get_client_config(user),
        ]

    def run_query(self, *arguments, user="admin", timeout=100, handle_line=None):
        """Returns the summary record with `exit_code`, `seconds`, `record_count`, `stderr` and `client_peak_mb`.

        `exit_code` is None if the client was killed at `timeout` or at the memory cap. `handle_line` gets each line of
        the output.
        """
        start = time.time()
        with tempfile.TemporaryFile(dir=self.root) as error_file:
            process = subprocess.Popen(
                self.build_command(*arguments, user=user),
                stdout=subprocess.PIPE,
                stderr=error_file,
                env={**os.environ, "TMPDIR": self.root},
            )
            has_ended, peak_mb = threading.Event(), [0]

            def watch_client():
                while not has_ended.wait(0.02):
                    peak_mb[0] = max(peak_mb[0], read_status_field(process.pid, "VmHWM") // 1024)
                    if time.time() - start > timeout or peak_mb[0] > self.memory_cap_mb:
                        process.kill()

            threading.Thread(target=watch_client, daemon=True).start()
            record_count, last_line = 0, b""
            for last_line in process.stdout:
                record_count += 1
                if handle_line:
                    handle_line(last_line)
            process.wait()
            has_ended.set()
            error_file.seek(0)
            error_text = error_file.read().decode(errors="replace").strip()
        summary = (
            json.loads(last_line) if last_line.startswith(b'{"type":"summary"') and last_line.endswith(b"\n") else {}
        )
        return {
            **summary,
            "exit_code": None if process.returncode == -signal.SIGKILL else process.returncode,
            "seconds": time.time() - start,
            "record_count": record_count - bool(summary),
            "stderr": error_text,
            "client_peak_mb": peak_mb[0],
        }

    def collect_records(self, *arguments, **options):
        """Like `run_query`, with the other records in `records`."""
        lines = []
        result = self.run_query(*arguments, handle_line=lines.append, **options)
        return {**result, "records": [record for record in map(json.loads, lines) if record["type"] != "summary"]}

    def run_concurrent_queries(self, query_count, *arguments, user_names=("admin",), **options):
        with ThreadPoolExecutor(query_count) as executor:
            return list(
                executor.map(
                    lambda index: self.run_query(*arguments, user=user_names[index % len(user_names)], **options),
                    range(query_count),
                )
            )

    def wait_until_indexed(self):
        result = self.run_query("status", "--wait-indexed", timeout=300)
        if result["exit_code"] not in (0, 3):
            raise RuntimeError(f"status --wait-indexed failed: {result}")

    def stop_processes(self):
        for name in list(self.processes):
            self.stop_process(name)

    def remove(self):
        self.stop_processes()
        shutil.rmtree(self.root, ignore_errors=True)


def describe_result(result):
    nodes = [
        f"{node['node']}={node['status']}/{node.get('reason')}"
        for node in result.get("coverage", {}).get("nodes", [])
        if node["status"] != "complete"
    ]
    return (
        f"exit={result['exit_code']} {result.get('status')} {(result.get('reason') or '')[:160]} "
        f"count={json.dumps(result.get('count'), separators=(',', ':'))} "
        f"records={result['record_count']} {result['seconds']:.1f}s {' '.join(nodes[:8])} "
        f"{result['stderr'][:240] if not result.get('status') else ''}"
    ).strip()


def run_main(reproduce):
    """Exits with 1 if `reproduce(is_control)` returns True, with 0 if it returns False, and with 2 if it raises."""
    try:
        exit_code = int(bool(reproduce("--control" in sys.argv)))
    except Exception as error:
        traceback.print_exc()
        print(f"the harness failed: {error!r}")
        exit_code = 2
    sys.exit(exit_code)
