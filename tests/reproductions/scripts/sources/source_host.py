"""A host in private mount, network and PID namespaces, with its own /run and /var/log: agents, journald, a kubelet's
files and a mock API server. It needs root, `unshare`, `ip` and, for the journal, systemd's programs.
"""

import array
import http.server
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
import uuid

ADDRESS = "127.117.0.1"
MACHINE_ID = "0123456789abcdef0123456789abcdef"
JOURNAL_DIRECTORY = f"/var/log/journal/{MACHINE_ID}"
ROOT_VARIABLE = "INSITU_TEST_ROOT"
IS_CONTROL = "--control" in sys.argv
# The marks of all results of a run with --control.
control_marks = set()


def get_root():
    return os.environ[ROOT_VARIABLE]


def get_binary():
    return os.environ["INSITU_BINARY"]


def run_command(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-1000:]}")
    return result.stdout


def write_file(path, text, mode="w"):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    with open(path, mode) as file:
        file.write(text)


def wait_until(description, predicate, timeout=30):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s while waiting until {description}")
        time.sleep(0.05)


def format_time(seconds=None):
    """Returns RFC 3339 in UTC with nine decimals, as container runtimes write it."""
    seconds = time.time() if seconds is None else seconds
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{int(seconds % 1 * 1e9):09d}Z"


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
    """`check_behaviour(is_control)` returns (is_correct, expected, observed), and runs in new namespaces, so all its
    processes end with it. Exits with 0, 1 (bug) or 2 (harness failure).
    A control fails if any of its results has a mark outside `allowed_control_marks`."""
    if ROOT_VARIABLE not in os.environ:
        root = tempfile.mkdtemp(prefix="insitu-", dir=os.environ.get("SCRATCH_DIRECTORY"))
        try:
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
                *sys.argv,
            ]
            code = subprocess.run(command, env={**os.environ, ROOT_VARIABLE: root, "TZ": "UTC"}).returncode
        finally:
            shutil.rmtree(root, ignore_errors=True)
        if code not in (10, 11):
            print("harness failure")
        sys.exit({10: 0, 11: 1}.get(code, 2))
    # journald takes the cgroup of PID 1 for the root, so the writer must be another process.
    if child := os.fork():
        os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) & 255)
    try:
        os.makedirs(f"{get_root()}/var-log")
        run_command("ip", "link", "set", "lo", "up")
        run_command("mount", "-t", "tmpfs", "none", "/run")
        run_command("mount", "--bind", f"{get_root()}/var-log", "/var/log")
        is_correct, expected, observed = check_behaviour(IS_CONTROL)
        if unexpected_marks := sorted(control_marks.difference(allowed_control_marks)):
            is_correct, observed = False, f"the control has the marks {unexpected_marks}; {observed}"
        print(f"expected: {expected}\nobserved: {observed}", flush=True)
        os._exit(10 if is_correct else 11)
    except BaseException:
        traceback.print_exc()
        sys.stdout.flush()
        os._exit(2)


class Result:
    """The NDJSON records of one query."""

    def __init__(self, process):
        self.exit_code = process.returncode
        self.stderr = process.stderr.decode(errors="replace")
        self.records = [json.loads(line) for line in process.stdout.splitlines()]
        if not self.records or self.records[-1].get("type") != "summary":
            raise RuntimeError(f"the query has no summary, exit code {self.exit_code}: {self.stderr[-1000:]}")
        self.summary = self.records[-1]
        self.lines = [record for record in self.records if record["type"] == "line"]
        self.count = self.summary.get("count", {}).get("total")
        self.nodes = {node["node"]: node for node in self.summary["coverage"]["nodes"]}
        self.gaps = [
            gap for node in self.nodes.values() for gap in node.get("gaps", []) if gap["reason"] != "before_oldest_log"
        ]

    def describe(self):
        reasons = sorted({gap["reason"] for gap in self.gaps})
        return f"count {self.count}, {self.summary['status']}, exit code {self.exit_code}, gaps {reasons}"


class Fleet:
    """Runs `insitu init` on `inventory`, and starts agents and clients."""

    def __init__(self, inventory):
        self.root, self.agents = get_root(), {}
        write_file(f"{self.root}/inventory.toml", inventory)
        run_command(get_binary(), "init", "--inventory", f"{self.root}/inventory.toml", "--dir", f"{self.root}/cluster")

    def run_operator_command(self, *arguments):
        return run_command(get_binary(), *arguments, "--dir", f"{self.root}/cluster")

    def spawn_agent(self, name, *arguments):
        arguments = arguments or ("--config", f"{self.root}/cluster/nodes/{name}/agent.toml")
        with open(f"{self.root}/{name}.stderr", "ab") as error_file:
            self.agents[name] = subprocess.Popen(
                [get_binary(), "agent", *arguments], stdout=subprocess.PIPE, stderr=error_file
            )

    def wait_until_ready(self, name):
        if self.agents[name].stdout.readline() != b"ready\n":
            raise RuntimeError(f"agent {name} did not start: {self.read_stderr(name)[-1000:]}")

    def start_agent(self, name="node", *arguments):
        self.spawn_agent(name, *arguments)
        self.wait_until_ready(name)

    def stop_agent(self, name="node", signal_number=signal.SIGTERM):
        process = self.agents.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def read_stderr(self, name="node"):
        with open(f"{self.root}/{name}.stderr") as file:
            return file.read()

    def build_command(self, *arguments, user="admin", output="ndjson"):
        return [get_binary(), *arguments, "-o", output, "--config", f"{self.root}/cluster/users/{user}/client.toml"]

    def wait_until_indexed(self):
        subprocess.run(self.build_command("status", "--wait-indexed"), capture_output=True, timeout=120)

    def run_query(self, *arguments, user="admin"):
        result = Result(
            subprocess.run(
                self.build_command(*arguments, "--stall-timeout=20s", user=user), capture_output=True, timeout=120
            )
        )
        if IS_CONTROL:
            control_marks.update(list_marks(result.records[:-1], result.summary))
        return result

    def search_lines(self, filter_text, *arguments, user="admin"):
        has_window = any(argument.startswith("--since") for argument in arguments)
        return self.run_query(
            "search", filter_text, "--limit=1000000", *([] if has_window else ["--since=1d"]), *arguments, user=user
        )


def create_single_node(sources, settings=""):
    """`sources` has the TOML body of each `[[source]]` of the node `node`."""
    text = f'[[node]]\nname = "node"\naddress = "{ADDRESS}:7441"\nstate_directory = "{get_root()}/state"\n{settings}\n'
    return Fleet(text + "".join(f"[[node.source]]\n{source}\n" for source in sources))


class Journald:
    """A real systemd-journald. `settings` are further lines of journald.conf."""

    def __init__(self, settings="", variables=None, namespace=None):
        self.variables, self.namespace = variables or {}, namespace
        suffix = f".{namespace}" if namespace else ""
        self.socket_directory = f"/run/systemd/journal{suffix}"
        if not os.path.exists(f"{get_root()}/machine-id"):
            write_file(f"{get_root()}/machine-id", MACHINE_ID + "\n")
            run_command("mount", "--bind", f"{get_root()}/machine-id", "/etc/machine-id")
        os.makedirs("/var/log/journal", exist_ok=True)
        os.makedirs(self.socket_directory, exist_ok=True)
        name = f"journald@{namespace}" if namespace else "journald"
        write_file(
            f"/run/systemd/{name}.conf.d/zz.conf",
            "[Journal]\nStorage=persistent\nReadKMsg=no\nAudit=\nRateLimitBurst=0\n"
            f"ForwardToSyslog=no\nForwardToWall=no\nSystemKeepFree=0\nSystemMaxUse=1G\nSystemMaxFiles=1000\n"
            f"{settings}\n",
        )

    def start(self, flushes=True):
        command = [
            os.environ.get("INSITU_JOURNALD", "/lib/systemd/systemd-journald"),
            *([self.namespace] if self.namespace else []),
        ]
        self.process = subprocess.Popen(command, env={**os.environ, "SYSTEMD_LOG_TARGET": "null", **self.variables})

        def is_listening():
            with socket.socket(socket.AF_UNIX) as probe:
                return probe.connect_ex(f"{self.socket_directory}/io.systemd.journal") == 0

        wait_until("journald listens", is_listening)
        if flushes and not self.namespace:
            self.run_action("--flush")
        return self

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def run_action(self, *arguments):
        return run_command("journalctl", *([f"--namespace={self.namespace}"] if self.namespace else []), *arguments)

    def list_entries(self, *arguments):
        self.run_action("--sync")
        return [
            json.loads(line)
            for line in self.run_action("--all", "--quiet", "--output=json", *arguments).split("\n")
            if line
        ]

    def send_entry(self, *pairs, user_id=0, **fields):
        """Sends one entry by the native protocol."""
        datagram = b""
        for name, value in [*pairs, *fields.items()]:
            value = value if isinstance(value, bytes) else str(value).encode()
            datagram += name.encode() + b"\n" + struct.pack("<Q", len(value)) + value + b"\n"
        self.send_datagram("socket", datagram, user_id)

    def send_datagram(self, socket_name, datagram, user_id=0):
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
            sender.connect(f"{self.socket_directory}/{socket_name}")
            send_as_user(sender, datagram, user_id)

    def open_output(self, identifier):
        """Returns what systemd gives a service as its stdout and stderr."""
        stream = socket.socket(socket.AF_UNIX)
        stream.connect(f"{self.socket_directory}/stdout")
        stream.sendall(f"{identifier}\n\n6\n1\n0\n0\n0\n".encode())
        return stream


def send_as_user(sender, data, user_id):
    credentials = array.array("i", [os.getpid(), user_id, 0])
    sender.sendmsg([data], [(socket.SOL_SOCKET, socket.SCM_CREDENTIALS, credentials)])


def set_unit(unit):
    """Makes journald attribute the calling process to `unit`, which it reads from /proc/PID/cgroup."""
    path = f"{get_root()}/cgroup-{os.getpid()}"
    write_file(path, f"1:name=systemd:/system.slice/{unit}\n0::/system.slice/{unit}\n")
    run_command("mount", "--bind", path, f"/proc/{os.getpid()}/cgroup")


class Container:
    """The log of one run of a container, below /var/log/pods."""

    def __init__(self, namespace, pod, name="app", restart_count=0, uid=None):
        self.namespace, self.pod, self.uid = namespace, pod, uid or str(uuid.uuid4())
        self.pod_directory = f"/var/log/pods/{namespace}_{pod}_{self.uid}"
        self.path = f"{self.pod_directory}/{name}/{restart_count}.log"
        write_file(self.path, "", "a")

    def write_lines(self, *messages, seconds=None, stream="stdout", tag="F"):
        write_file(
            self.path, "".join(f"{format_time(seconds)} {stream} {tag} {message}\n" for message in messages), "a"
        )

    def rotate_log(self, seconds=None):
        os.rename(self.path, self.path + time.strftime(".%Y%m%d-%H%M%S", time.gmtime(seconds)))
        write_file(self.path, "")

    def delete_pod(self):
        """The kubelet deletes the live file, then its rotations, and then the pod's directory."""
        directory, name = os.path.split(self.path)
        for entry in sorted(os.listdir(directory)):
            if entry.startswith(name):
                os.remove(f"{directory}/{entry}")
        shutil.rmtree(self.pod_directory)

    def get_mirror_path(self, kind):
        """`kind` is `links` or `kept`."""
        return self.path.replace("/var/log/pods", f"/var/log/.insitu-{kind}/pods")


def start_sidecar(*arguments):
    os.makedirs("/var/log/pods", exist_ok=True)
    with open(f"{get_root()}/sidecar.stderr", "ab") as error_file:
        return subprocess.Popen([get_binary(), "keep-pod-logs", "--min-free-percent=0", *arguments], stderr=error_file)


class ApiServer:
    """Lists and watches of Nodes and pods, single Nodes and token reviews. A valid token is `NAMESPACE:ACCOUNT NODE
    UID`.
    """

    def __init__(self):
        self.objects, self.events = {"nodes": {}, "pods": {}}, []
        self.condition, self.requests, self.failure_code = threading.Condition(), [], None
        api = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def send_json(self, code, value):
                body = json.dumps(value).encode()
                self.send_response(code)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_POST(self):
                review = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if api.failure_code:
                    return self.send_json(api.failure_code, {"kind": "Status", "message": "unavailable"})
                self.send_json(201, {"status": api.review_token(review["spec"])})

            def do_GET(self):
                url = urllib.parse.urlparse(self.path)
                query, (kind, _, name) = (
                    dict(urllib.parse.parse_qsl(url.query)),
                    url.path.removeprefix("/api/v1/").partition("/"),
                )
                api.requests.append((time.monotonic(), self.path))
                if api.failure_code:
                    return self.send_json(api.failure_code, {"kind": "Status", "message": "unavailable"})
                if name:
                    found = api.objects[kind].get(name)
                    absence = {
                        "kind": "Status",
                        "reason": "NotFound",
                        "details": {"kind": kind, "name": name},
                        "code": 404,
                    }
                    return self.send_json(200 if found else 404, found or absence)
                if "watch" not in query:
                    with api.condition:
                        items = [{"metadata": item["metadata"]} for item in api.objects[kind].values()]
                        version = len(api.events)
                    return self.send_json(200, {"metadata": {"resourceVersion": str(version)}, "items": items})
                self.send_response(200)
                self.end_headers()
                version = int(query["resourceVersion"])
                while not api.failure_code:
                    with api.condition:
                        api.condition.wait_for(lambda: len(api.events) > version, 0.2)
                        events, version = api.events[version:], len(api.events)
                    try:
                        self.wfile.writelines(
                            json.dumps(event).encode() + b"\n" for event_kind, event in events if event_kind == kind
                        )
                    except OSError:
                        return

        server = http.server.ThreadingHTTPServer((ADDRESS, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        write_file(f"{get_root()}/api/token", "token")
        write_file(f"{get_root()}/api/ca.crt", "")
        self.settings = (
            f'kubernetes.api_server = "http://{ADDRESS}:{server.server_port}"\n'
            f'kubernetes.credential_directory = "{get_root()}/api"\n'
        )

    def review_token(self, specification):
        account, node, uid = (specification["token"].split(" ") + ["", ""])[:3]
        if not uid:
            return {"user": {}, "error": "invalid bearer token"}
        extra = {"authentication.kubernetes.io/node-name": [node], "authentication.kubernetes.io/node-uid": [uid]}
        user = {"username": f"system:serviceaccount:{account}", "extra": extra}
        return {"authenticated": True, "audiences": specification["audiences"], "user": user}

    def change_object(self, kind, name, value):
        """A `value` of None deletes the object."""
        with self.condition:
            previous = self.objects[kind].pop(name, None)
            metadata = {**(value or previous)["metadata"], "resourceVersion": str(len(self.events) + 1)}
            if value:
                self.objects[kind][name] = {**value, "metadata": metadata}
            event_type = "DELETED" if not value else "MODIFIED" if previous else "ADDED"
            self.events.append((kind, {"type": event_type, "object": {"metadata": metadata}}))
            self.condition.notify_all()

    def set_pod(self, container, labels, **metadata):
        metadata = {
            "namespace": container.namespace,
            "name": container.pod,
            "uid": container.uid,
            "labels": labels,
            **metadata,
        }
        self.change_object("pods", container.pod, {"metadata": metadata})

    def set_node(self, name, uid, address=ADDRESS, age=3600):
        creation_time = format_time(time.time() - age)[:19] + "Z"
        metadata = {
            "name": name,
            "uid": uid,
            "labels": {"kubernetes.io/os": "linux"},
            "creationTimestamp": creation_time,
        }
        self.change_object(
            "nodes", name, {"metadata": metadata, "status": {"addresses": [{"type": "InternalIP", "address": address}]}}
        )


class KubernetesFleet(Fleet):
    """Three registrars and the pool `kubernetes`, as in the chart's sample inventory."""

    def __init__(self, api, pool_settings="", sources=('paths = ["/var/log/pods/*/*/*.log"]',)):
        text = f"[defaults]\n{api.settings}\n"
        names = [f"registrar-{number}" for number in (1, 2, 3)]
        for index, name in enumerate(names):
            text += (
                f'[[node]]\nname = "{name}"\naddress = "{ADDRESS}:{7451 + index}"\nregistrar = true\nhas_logs = false\n'
                f'state_directory = "{get_root()}/state-{name}"\n'
            )
        text += (
            f'[pool.kubernetes]\nservice_account = "insitu/insitu-agent"\nephemeral = true\nkubernetes.pod_labels = '
            f"true\n{pool_settings}\n"
        )
        super().__init__(text + "".join(f"[[pool.kubernetes.source]]\n{source}\n" for source in sources))
        write_file(f"{self.root}/join-token", self.run_operator_command("pool", "token", "kubernetes"))
        for name in names:
            self.spawn_agent(name)
        for name in names:
            self.wait_until_ready(name)

    def build_pool_arguments(self, name, node_uid, address=f"{ADDRESS}:7441", *arguments):
        """Writes the pod's token, and returns the arguments of the chart's DaemonSet."""
        write_file(f"{self.root}/token-{name}", f"insitu:insitu-agent {name} {node_uid}")
        return [
            f"--join-token-file={self.root}/join-token",
            f"--service-account-token-file={self.root}/token-{name}",
            f"--name={name}",
            f"--address={address}",
            f"--state-directory={self.root}/state-{name}",
            *arguments,
        ]

    def start_pool_agent(self, name, *arguments):
        self.start_agent(name, *self.build_pool_arguments(name, *arguments))
