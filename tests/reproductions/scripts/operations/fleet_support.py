"""Creates, starts and queries a fleet with registrars and pools on loopback, as docs/guide/autoscaling.md describes."""

import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from types import MappingProxyType

BINARY = os.environ["INSITU_BINARY"]
OLD_BINARY = os.environ.get("INSITU_OLD_BINARY")
NO_OVERRIDES = MappingProxyType({})
IS_CONTROL = "--control" in sys.argv
REGISTRARS = ["infra-1", "infra-2", "infra-3"]


def format_time(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{int(seconds % 1 * 1e6):06d}Z"


def write_log(path, events, start_time=None):
    """Appends one JSON line for each message or dict in `events`, 1 ms apart from `start_time` (default: 5 minutes
    ago).
    """
    start_time = time.time() - 300 if start_time is None else start_time
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, "a") as file:
        for index, event in enumerate(events):
            fields = event if isinstance(event, dict) else {"msg": event}
            file.write(json.dumps({"time": format_time(start_time + index / 1000), "level": "info", **fields}) + "\n")


def wait_until(predicate, timeout, period=0.1):
    deadline = time.time() + timeout
    while time.time() < deadline:
        if predicate():
            return True
        time.sleep(period)
    return False


def remount_directory(directory, mode):
    """`mode` is `ro` or `rw`. The kernel refuses `ro` while a file is open for writing, as during an agent's save."""
    command = ["mount", "-o", f"remount,{mode}", directory]
    assert wait_until(lambda: subprocess.run(command).returncode == 0, 60), f"{command} has failed for 60 s"


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1][:300]


def get_http_status(address, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://{address}{path}", timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


class QueryResult:
    def __init__(self, exit_code, stdout, stderr):
        self.exit_code, self.stdout, self.stderr = exit_code, stdout, stderr.strip()
        self.records = [json.loads(line) for line in stdout.split("\n") if line]
        self.summary = next((record for record in reversed(self.records) if record["type"] == "summary"), None)
        self.texts = [record.get("text", "") for record in self.records if record["type"] == "line"]
        self.status = self.summary["status"] if self.summary else None
        self.nodes = {node["node"]: node for node in self.summary["coverage"]["nodes"]} if self.summary else {}

    def count_lines(self, word):
        return sum(word in text for text in self.texts)

    def describe(self):
        if not self.summary:
            return f"exit {self.exit_code}: {get_last_line(self.stderr)}"

        def list_reasons(node):
            return sorted({gap["reason"] for gap in node["gaps"]} - {"before_oldest_log"})

        nodes = " ".join(
            f"{name}={'/'.join([node['status'], *list_reasons(node)])}" for name, node in self.nodes.items()
        )
        return (
            f"exit {self.exit_code}, {self.status}, count {(self.summary.get('count') or {}).get('total')}, "
            f"[{nodes}], notices {self.summary.get('notices')}"
        )


class Fleet:
    """`directory` is the operator's. A fixed node runs from root/etc/MACHINE, and each user from root/home/NAME."""

    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="insitu-operations-", dir=os.environ.get("SCRATCH_DIRECTORY"))
        self.directory = f"{self.root}/cluster"
        self.subnet_index = random.randrange(1, 240)
        self.port = random.randrange(10000, 30000)
        self.addresses, self.agents, self.processes, self.cleanups = {}, {}, [], []

    def get_address(self, machine):
        subnet_offset, host_index = divmod(len(self.addresses), 250)
        return self.addresses.setdefault(
            machine, f"127.115.{self.subnet_index + subnet_offset}.{host_index + 1}:{self.port}"
        )

    def get_log_path(self, machine, name="app.log"):
        return f"{self.root}/logs/{machine}/{name}"

    def write_inventory(self, nodes, registrars=(), pools="", machines=NO_OVERRIDES, settings=NO_OVERRIDES):
        """`machines` maps a node's name to another machine, and `settings` to further TOML keys."""
        text = '[defaults]\nlimits = { scan_threads = 2, network_threads = 1 }\nindex = { min_free_space = "1 MiB" }\n'
        for name in nodes:
            machine = machines.get(name, name)
            os.makedirs(f"{self.root}/logs/{machine}", exist_ok=True)
            text += f'[[node]]\nname = "{name}"\naddress = "{self.get_address(machine)}"\n'
            text += f'state_directory = "{self.root}/state/{machine}"\nlog_directory = "{self.root}/logs/{machine}"\n'
            text += "registrar = true\n" * (name in registrars) + settings.get(name, "") + "\n"
        with open(f"{self.root}/inventory.toml", "w") as file:
            file.write(text + pools)

    def run_command(self, *arguments, check=True, binary=None):
        result = subprocess.run([binary or BINARY, *arguments], capture_output=True, text=True, timeout=100)
        assert not check or result.returncode == 0, (
            f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
        result.output = result.stdout + result.stderr
        return result

    def run_operator_command(self, *arguments, **options):
        return self.run_command(*arguments, "--dir", self.directory, **options)

    def initialize(self, *arguments, check=True, binary=None, **options):
        self.write_inventory(*arguments, **options)
        return self.run_operator_command(
            "init", "--inventory", f"{self.root}/inventory.toml", check=check, binary=binary
        )

    def install_node(self, name, machine=None):
        """Replaces each file in one step, as `install` does."""
        destination = f"{self.root}/etc/{machine or name}"
        os.makedirs(destination, exist_ok=True)
        for file_name in ["agent.toml", "credential.pem", "inventory.signed"]:
            shutil.copy(f"{self.directory}/nodes/{name}/{file_name}", f"{destination}/new")
            os.rename(f"{destination}/new", f"{destination}/{file_name}")

    def install_user(self, name):
        shutil.copytree(f"{self.directory}/users/{name}", f"{self.root}/home/{name}", dirs_exist_ok=True)

    def add_user(self, name, *arguments):
        self.run_operator_command("user", "add", name, *arguments)
        self.install_user(name)

    def create_token(self, pool, *arguments):
        with open(f"{self.root}/token-{pool}", "w") as file:
            file.write(self.run_operator_command("pool", "token", pool, *arguments).stdout)

    def spawn_process(self, machine, command, **options):
        with open(f"{self.root}/{machine}.stderr", "ab") as stderr:
            self.agents[machine] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=stderr, **options)
        self.processes.append(self.agents[machine])

    def spawn_agent(self, machine, binary=None, **options):
        self.spawn_process(
            machine, [binary or BINARY, "agent", "--config", f"{self.root}/etc/{machine}/agent.toml"], **options
        )

    def spawn_pool_agent(self, machine, pool="web", name=None, **options):
        os.makedirs(f"{self.root}/logs/{machine}", exist_ok=True)
        command = [BINARY, "agent", "--join-token-file", f"{self.root}/token-{pool}", "--name", name or machine]
        command += ["--address", self.get_address(machine), "--state-directory", f"{self.root}/state/{machine}"]
        self.spawn_process(machine, command + ["--log-directory", f"{self.root}/logs/{machine}"], **options)

    def wait_until_ready(self, machine, timeout=30):
        output = self.agents[machine].stdout
        return bool(select.select([output], [], [], timeout)[0]) and output.readline() == b"ready\n"

    def search_after_start(self, machine, text, user):
        """The first result of `user` that has `text`, or is `complete` once the first user gets it from `machine`."""
        assert self.wait_until_ready(machine, 60), self.read_diagnostics(machine)[-2000:]
        results = []

        def search_with_machine():
            is_connected = self.search().count_lines(text) > 0
            results.append(self.search(user=user))
            return is_connected and results[-1].status == "complete" or results[-1].count_lines(text)

        assert wait_until(search_with_machine, 60), f"{machine} is still missing: {results[-1].describe()}"
        return results[-1]

    def require_ready(self, *machines):
        for machine in machines:
            assert self.wait_until_ready(machine), (
                f"agent {machine} is not ready: {self.read_diagnostics(machine)[-2000:]}"
            )

    def start_agents(self, *machines, **options):
        for machine in machines:
            self.spawn_agent(machine, **options)
        self.require_ready(*machines)

    def start_pool_agents(self, *machines, **options):
        for machine in machines:
            self.spawn_pool_agent(machine, **options)
        self.require_ready(*machines)

    def read_diagnostics(self, machine):
        with open(f"{self.root}/{machine}.stderr") as file:
            return file.read()

    def deploy(self, nodes, registrars=(), pools="", binary=None, **options):
        """Starts the fixed `nodes`, each with 3 lines, and waits for a complete result."""
        self.initialize(nodes, registrars, pools, binary=binary, **options)
        self.install_user("admin")
        for name in nodes:
            self.install_node(name)
            write_log(self.get_log_path(name), [f"line {index} of {name}" for index in range(3)])
        self.start_agents(*nodes, binary=binary)
        assert self.wait_for_complete_result(binary=binary), self.search(binary=binary).describe()

    def wait_for_complete_result(self, timeout=20, **options):
        return wait_until(lambda: self.search(**options).status == "complete", timeout)

    def signal_agents(self, *machines, signal_number):
        for machine in machines:
            self.agents[machine].send_signal(signal_number)

    def stop_agents(self, *machines, signal_number=signal.SIGTERM):
        self.signal_agents(*machines, signal_number=signal_number)
        for machine in machines:
            self.agents.pop(machine).wait(30)

    def leave_pool(self, machine, **options):
        return self.run_command("node", "leave", "--state-directory", f"{self.root}/state/{machine}", **options)

    def reconcile_pool(self, names, pool="web", **options):
        with tempfile.NamedTemporaryFile("w", dir=self.root) as file:
            print("\n".join(names), file=file, flush=True)
            return self.run_command(
                "node",
                "reconcile",
                pool,
                "--machines",
                file.name,
                "--config",
                self.get_client_config("admin"),
                **options,
            )

    def get_client_config(self, user):
        return f"{self.root}/home/{user}/client.toml"

    def build_query_command(self, *arguments, user="admin", binary=None):
        return [binary or BINARY, *arguments, "-o", "ndjson", "--config", self.get_client_config(user)]

    def run_query(self, *arguments, **options):
        process = subprocess.run(
            self.build_query_command(*arguments, **options), capture_output=True, text=True, timeout=100
        )
        return QueryResult(process.returncode, process.stdout, process.stderr)

    def search(self, *arguments, **options):
        return self.run_query("search", "*", "--since", "1h", "--limit", "1000", *arguments, **options)

    def remove(self):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
            process.wait()
        for cleanup in reversed(self.cleanups):
            cleanup()
        shutil.rmtree(self.root, ignore_errors=True)


def enter_namespaces():
    """Executes the script again in new mount and network namespaces, with the loopback interface up."""
    if os.environ.get("REPRODUCTION_IN_NAMESPACE") != "1":
        command = ["unshare", "--mount", "--net"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
        if subprocess.run([*command, "true"]).returncode != 0:
            print("cannot create mount and network namespaces")
            sys.exit(2)
        os.execvpe("unshare", [*command, sys.executable, *sys.argv], {**os.environ, "REPRODUCTION_IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_reproduction(reproduce):
    """`reproduce(fleet)` returns (is_correct, observation). Exits with 0 if correct, 1 if not, 2 on a harness error."""
    fleet = Fleet()
    try:
        is_correct, observation = reproduce(fleet)
    except Exception as error:
        traceback.print_exc()
        print(f"harness error: {get_last_line(str(error))}")
        sys.exit(2)
    finally:
        fleet.remove()
    print(f"{'correct' if is_correct else 'BUG'}: {observation}")
    sys.exit(0 if is_correct else 1)
