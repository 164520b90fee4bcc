"""Creates, starts and queries insitu agents on loopback, in a temporary directory. Times are in microseconds."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

MILLISECOND = 1_000
SECOND = 1_000_000
MINUTE = 60 * SECOND
HOUR = 60 * MINUTE
DAY = 24 * HOUR


def get_current_time():
    return time.time_ns() // 1000


def get_past_second(age):
    return (get_current_time() - age) // SECOND * SECOND


def format_time(microseconds):
    """Returns RFC 3339 in UTC, with milliseconds."""
    return (
        time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(microseconds // SECOND))
        + f".{microseconds % SECOND // MILLISECOND:03d}Z"
    )


def format_window(start, end):
    return "--since", format_time(start), "--until", format_time(end)


def format_trace_id(number):
    return f"{(number + 1) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**127 + 2**127:032x}"


def format_span_id(number):
    return f"{(number + 1) * 0xBF58476D1CE4E5B9 % 2**63 + 2**63:016x}"


def format_event(microseconds, service, message, level="info", **fields):
    """Returns one JSON line. Fields whose value is None are omitted."""
    record = {"time": format_time(microseconds), "level": level, "service": service, "message": message} | fields
    return json.dumps({name: value for name, value in record.items() if value is not None})


def set_modification_time(path, microseconds):
    os.utime(path, ns=(microseconds * 1000, microseconds * 1000))


def wait_until(is_done, description, timeout_seconds=50):
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timed out after {timeout_seconds} s while waiting until {description}")
        time.sleep(0.3)


class Result:
    def __init__(self, stdout, exit_code, stderr=b""):
        self.records = [json.loads(line) for line in stdout.splitlines()]
        if not self.records or self.records[-1].get("type") != "summary":
            raise RuntimeError(f"the client exited with {exit_code} and no summary: {stderr.decode()[-500:]}")
        self.summary, self.exit_code = self.records.pop(), exit_code
        self.count, self.status = self.summary["count"], self.summary["status"]
        self.is_exact = self.status == "complete" and self.count["exact"]

    def select_records(self, record_type):
        return [record for record in self.records if record["type"] == record_type]

    def get_group_counts(self, field):
        return {row["group"][field]: row["count"] for row in self.select_records("row")}

    def list_gap_reasons(self):
        return sorted(
            {gap["reason"] for node in self.summary["coverage"]["nodes"] for gap in node["gaps"]}
            - {"before_oldest_log"}
        )

    def describe_count(self):
        certainty = f", {self.count['certain']} certain" if "certain" in self.count else ""
        return (
            f"{self.count['total']} ({self.status}, exact={self.count['exact']}{certainty}, gaps "
            f"{self.list_gap_reasons()}, {len(self.summary['notices'])} notices)"
        )


class Cluster:
    """Each node reads ROOT/logs/NAME/*.log, unless `sources` maps its name to a TOML array, in which LOGS stands for
    ROOT/logs/NAME.
    """

    def __init__(self, node_names, sources=None, init_binary=None):
        self.binary = os.environ["INSITU_BINARY"]
        self.root = tempfile.mkdtemp(prefix="insitu-recorded-", dir=os.environ.get("SCRATCH_DIRECTORY"))
        self.node_names, self.agents, self.processes = list(node_names), {}, []
        self.address = f"127.120.{os.getpid() % 250}.{os.getpid() // 250 % 250 + 1}"
        self.environment = {
            **os.environ,
            "TZ": "UTC",
            "HOME": f"{self.root}/home",
            "XDG_STATE_HOME": f"{self.root}/home/state",
        }
        os.makedirs(self.environment["XDG_STATE_HOME"])
        text = "[defaults.limits]\nscan_threads = 2\nnetwork_threads = 1\n"
        for index, name in enumerate(self.node_names):
            os.makedirs(f"{self.root}/logs/{name}")
            source = (
                (sources or {}).get(name, '[{ paths = ["LOGS/*.log"] }]').replace("LOGS", f"{self.root}/logs/{name}")
            )
            text += (
                f'[[node]]\nname = "{name}"\naddress = "{self.address}:{22000 + index}"\nmetrics_listen = '
                f'"{self.address}:{23000 + index}"\n'
                f'state_directory = "{self.root}/state/{name}"\nsource = {source}\n'
            )
        with open(f"{self.root}/inventory.toml", "w") as file:
            file.write(text)
        try:
            self.run_init(init_binary)
            # Copies, so that a later command of the operator reaches an agent only through the fleet.
            shutil.copytree(f"{self.root}/cluster/nodes", f"{self.root}/installed")
        except Exception:
            shutil.rmtree(self.root)
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        shutil.rmtree(self.root, ignore_errors=True)

    def run_init(self, binary=None):
        self.run_operator("init", "--inventory", f"{self.root}/inventory.toml", binary=binary)

    def run_operator(self, *arguments, binary=None, must_succeed=True):
        result = subprocess.run(
            [binary or self.binary, *arguments, "--dir", f"{self.root}/cluster"],
            capture_output=True,
            text=True,
            timeout=60,
            env=self.environment,
        )
        if must_succeed and result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-500:]}")
        return result

    def get_log_path(self, node_name, file_name="app.log"):
        path = f"{self.root}/logs/{node_name}/{file_name}"
        os.makedirs(os.path.dirname(path), exist_ok=True)
        return path

    def append_lines(self, node_name, lines, file_name="app.log"):
        with open(self.get_log_path(node_name, file_name), "a") as file:
            file.writelines(line + "\n" for line in lines)

    def start_process(self, command, **options):
        self.processes.append(subprocess.Popen(command, **{"env": self.environment, "cwd": self.root, **options}))
        return self.processes[-1]

    def start_agents(self, names=None, binary=None):
        """Returns once the agents are ready and have indexed their logs."""
        for name in names or self.node_names:
            with open(f"{self.root}/{name}.stderr", "ab") as error_file:
                command = [binary or self.binary, "agent", "--config", f"{self.root}/installed/{name}/agent.toml"]
                self.agents[name] = self.start_process(command, stdout=subprocess.PIPE, stderr=error_file)
        for name in names or self.node_names:
            if self.agents[name].stdout.readline() != b"ready\n":
                raise RuntimeError(f"agent {name} did not start: {open(f'{self.root}/{name}.stderr').read()[-500:]}")
        self.wait_until_indexed()

    def stop_agent(self, name, signal_number=signal.SIGKILL):
        process = self.agents.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def wait_until_indexed(self):
        self.run_command("status", "--wait-indexed", "--timeout", "100s")

    def wait_until_clocks_measured(self):
        def has_offsets(coordinator):
            return all(
                node.get("clock_offset_ms") is not None
                for node in self.run_query("status", "--coordinator", coordinator).records
            )

        wait_until(lambda: all(map(has_offsets, self.node_names)), "the clocks are measured")

    def build_command(self, *arguments, user="admin", stall_timeout="20s"):
        """The long `stall_timeout` keeps a loaded machine from making a result partial."""
        return [
            self.binary,
            *arguments,
            "--stall-timeout",
            stall_timeout,
            "-o",
            "ndjson",
            "--config",
            f"{self.root}/cluster/users/{user}/client.toml",
        ]

    def start_command(self, *arguments, **options):
        return self.start_process(
            self.build_command(*arguments, **options), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    def run_command(self, *arguments, **options):
        return subprocess.run(
            self.build_command(*arguments, **options), capture_output=True, timeout=200, env=self.environment
        )

    def run_query(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        return Result(result.stdout, result.returncode, result.stderr)

    def read_memory_bytes(self, node_name, key):
        """`key` is a field of /proc/PID/status, such as VmRSS or VmHWM."""
        with open(f"/proc/{self.agents[node_name].pid}/status") as file:
            return next(int(line.split()[1]) * 1024 for line in file if line.startswith(key + ":"))


def is_acceptable(result, is_right, is_control):
    """A control must be right and exact. A trigger must be right or flagged."""
    return is_right and result.is_exact if is_control else is_right or not result.is_exact


def enter_mount_namespace():
    """Starts the script again in a new mount namespace, unless it has one."""
    if "HAS_MOUNT_NAMESPACE" not in os.environ:
        if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
            print("the harness failed: it cannot create a mount namespace")
            sys.exit(2)
        os.execvpe(
            "unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"}
        )


def run_main(check_behaviour):
    """`check_behaviour(is_control)` returns (is_correct, observed). Exits with 0, 1 (bug) or 2 (harness failure)."""
    try:
        is_correct, observed = check_behaviour("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("the harness failed")
        sys.exit(2)
    print(f"{'correct' if is_correct else 'BUG'}: {observed}")
    sys.exit(0 if is_correct else 1)
