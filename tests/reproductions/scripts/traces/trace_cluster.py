"""Creates, starts and queries insitu agents on loopback, in a temporary directory."""

import calendar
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
IS_CONTROL = "--control" in sys.argv
# The marks of all results of a run with --control.
control_marks = set()


def get_current_time():
    return time.time_ns() // 1000


def get_past_second(age=10 * MINUTE):
    """Returns the start of the second that is `age` microseconds old."""
    return (get_current_time() - age) // SECOND * SECOND


def format_time(microseconds, digit_count=6):
    """Returns RFC 3339 in UTC, with `digit_count` decimals."""
    text = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(microseconds // SECOND))
    fraction = f".{microseconds % SECOND:06d}"[: digit_count + 1] if digit_count else ""
    return f"{text}{fraction}Z"


def parse_time(text):
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S")) * SECOND + int(text[20:26])


def format_trace_id(number):
    return f"{(number + 1) * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**127 + 2**127:032x}"


def format_span_id(number):
    return f"{(number + 1) * 0xBF58476D1CE4E5B9 % 2**63 + 2**63:016x}"


def format_event(microseconds, service, message, level="info", digit_count=6, **fields):
    """Returns one JSON line. Fields whose value is None are omitted."""
    record = {"time": format_time(microseconds, digit_count), "level": level, "service": service, "message": message}
    return json.dumps(record | {name: value for name, value in fields.items() if value is not None})


def wait_until(is_done, description, timeout_seconds=50):
    deadline = time.monotonic() + timeout_seconds
    while not is_done():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timed out after {timeout_seconds} s while waiting until {description}")
        time.sleep(0.5)


class Cluster:
    """Each node reads ROOT/logs/NAME/*.log. `node_settings` and `source_settings` map a node name to further TOML
    lines.
    """

    def __init__(self, node_names, limits="", node_settings=None, source_settings=None):
        self.binary = os.environ["INSITU_BINARY"]
        self.root = tempfile.mkdtemp(prefix="insitu-traces-", dir=os.environ.get("SCRATCH_DIRECTORY"))
        self.node_names = list(node_names)
        self.agents = {}
        address = f"127.116.{os.getpid() % 250}.{os.getpid() // 250 % 250 + 1}"
        text = f"[defaults.limits]\nscan_threads = 2\nnetwork_threads = 1\n{limits}\n"
        for index, name in enumerate(self.node_names):
            os.makedirs(f"{self.root}/logs/{name}")
            text += (
                f'[[node]]\nname = "{name}"\naddress = "{address}:{22000 + index}"\n'
                f'state_directory = "{self.root}/state/{name}"\n{(node_settings or {}).get(name, "")}\n'
                f'[[node.source]]\npaths = ["{self.root}/logs/{name}/*.log"]\n{(source_settings or {}).get(name, "")}\n'
            )
        with open(f"{self.root}/inventory.toml", "w") as file:
            file.write(text)
        result = subprocess.run(
            [self.binary, "init", "--inventory", f"{self.root}/inventory.toml", "--dir", f"{self.root}/cluster"],
            capture_output=True,
            text=True,
        )
        if result.returncode != 0:
            shutil.rmtree(self.root)
            raise RuntimeError(f"insitu init failed: {result.stderr}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.agents):
            self.kill_agent(name)
        shutil.rmtree(self.root, ignore_errors=True)

    def get_log_path(self, node_name, file_name="app.log"):
        return f"{self.root}/logs/{node_name}/{file_name}"

    def append_lines(self, node_name, lines, file_name="app.log"):
        with open(self.get_log_path(node_name, file_name), "a") as file:
            file.writelines(line + "\n" for line in lines)

    def spawn_agent(self, name):
        with open(f"{self.root}/{name}.stderr", "ab") as error_file:
            self.agents[name] = subprocess.Popen(
                [self.binary, "agent", "--config", f"{self.root}/cluster/nodes/{name}/agent.toml"],
                stdout=subprocess.PIPE,
                stderr=error_file,
            )

    def start_agents(self, names=None):
        """Returns once the agents are ready and have indexed their logs."""
        for name in names or self.node_names:
            self.spawn_agent(name)
        for name in names or self.node_names:
            if self.agents[name].stdout.readline() != b"ready\n":
                raise RuntimeError(f"agent {name} did not start: {open(f'{self.root}/{name}.stderr').read()[-500:]}")
        self.wait_until_indexed()

    def kill_agent(self, name):
        process = self.agents.pop(name)
        process.send_signal(signal.SIGKILL)
        process.wait()
        process.stdout.close()

    def wait_until_indexed(self):
        self.run_command("status", "--wait-indexed", "--timeout", "100s")

    def wait_until_clocks_measured(self, coordinators, node_names=None):
        """Returns once each of `coordinators` has a clock offset for each of `node_names`, or else for every node."""

        def has_offsets(coordinator):
            nodes = self.run_query("status", "--coordinator", coordinator, is_setup=True)[0]
            return all(
                node.get("clock_offset_ms") is not None
                for node in nodes
                if node["node"] in (node_names or self.node_names)
            )

        wait_until(lambda: all(map(has_offsets, coordinators)), "the clocks are measured")

    def wait_until_complete(self, coordinators):
        """Returns once each of `coordinators` reaches every node."""
        wait_until(
            lambda: all(
                self.run_query("stats", "--coordinator", name, is_setup=True)[1]["status"] == "complete"
                for name in coordinators
            ),
            "all nodes are covered",
        )

    def run_command(self, *arguments, output="ndjson", time_zone="UTC", timeout_seconds=200):
        config = [] if "--from" in arguments else ["--config", f"{self.root}/cluster/users/admin/client.toml"]
        return subprocess.run(
            [self.binary, *arguments, "-o", output, *config],
            capture_output=True,
            timeout=timeout_seconds,
            env={**os.environ, "TZ": time_zone},
        )

    def run_query(self, *arguments, is_setup=False, **options):
        """Returns the records before the summary, and the summary with the client's `exit_code`. With `is_setup`, marks
        do not fail a control.
        """
        result = self.run_command(*arguments, **options)
        records = [json.loads(line) for line in result.stdout.splitlines()]
        if not records or records[-1].get("type") != "summary":
            raise RuntimeError(
                f"{arguments} exited with {result.returncode} and no summary: {result.stderr.decode()[-500:]}"
            )
        if IS_CONTROL and not is_setup:
            control_marks.update(list_marks(records[:-1], records[-1]))
        return records[:-1], records[-1] | {"exit_code": result.returncode}

    def save_result(self, file_name, *arguments):
        """Writes the NDJSON output of a query to ROOT/`file_name`, and returns that path."""
        with open(f"{self.root}/{file_name}", "wb") as file:
            file.write(self.run_command(*arguments).stdout)
        return f"{self.root}/{file_name}"


def describe_count(summary):
    count = summary["count"]
    return (
        f"{count['total']} ({count.get('certain')} certain, {count.get('possible')} possible, "
        f"exact={count['exact']}, {summary['status']})"
    )


def is_flagged(summary):
    return summary["status"] != "complete" or not summary["count"]["exact"]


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


def run_main(check_behaviour, allowed_control_marks=()):
    """`check_behaviour(is_control)` returns (is_correct, observed). Exits with 0, 1 (bug) or 2 (harness failure).

    A control fails if any of its results has a mark outside `allowed_control_marks`.
    """
    try:
        is_correct, observed = check_behaviour(IS_CONTROL)
    except Exception:
        traceback.print_exc()
        print("the harness failed")
        sys.exit(2)
    if unexpected_marks := sorted(control_marks.difference(allowed_control_marks)):
        is_correct, observed = False, f"the control has the marks {unexpected_marks}; {observed}"
    print(f"{'correct' if is_correct else 'BUG'}: {observed}")
    sys.exit(0 if is_correct else 1)
