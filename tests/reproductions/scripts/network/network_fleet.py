"""Runs real agents on a simulated network, each in its own network namespace and with its own adjustable clock.

It needs root, /dev/net/tun, `nsenter` and `cc`. Each namespace has one TUN device, and one process forwards all IP
packets with the delay, jitter, loss, rate and action of their link. A preloaded library adds an offset and a drift to
each agent's clocks.
"""

import ctypes
import fcntl
import heapq
import itertools
import json
import mmap
import multiprocessing
import os
import random
import select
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

BINARY = os.environ.get("INSITU_BINARY", "insitu")
README_QUERY = "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}"
PORT, CLONE_NEWNET = 7441, 0x40000000
# DROP_CONNECTS drops only the packets that open a connection, as a stateful firewall does.
FORWARD, DROP, RESET, DROP_CONNECTS = range(4)
# Of one direction of a link. Times are in seconds, and `rate` is in bytes per second, or 0 for no limit.
LINK_FIELDS = ["delay", "jitter", "loss", "rate", "action"]
CLOCK_LIBRARY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <sys/types.h>
/* In nanoseconds, and `drift` in parts per million since the true time `origin`. As in the kernel, a step changes only
   the wall clock, and a drift or a pause of the machine (`common_offset`) changes the
   monotonic clocks too. */
static volatile struct { long wall_offset, origin, drift, common_offset, receive_delay; } *state;
static int (*read_real_clock)(clockid_t, struct timespec *);
static long (*make_real_syscall)(long, ...);
__attribute__((constructor)) static void initialize_library(void) {
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    make_real_syscall = dlsym(RTLD_NEXT, "syscall");
    int file = open(getenv("CLOCK_STATE_PATH"), O_RDONLY);
    state = mmap(0, 40, PROT_READ, MAP_SHARED, file, 0);
    make_real_syscall(SYS_close, file);
}
static long get_common_offset(void) {
    struct timespec now;
    read_real_clock(CLOCK_REALTIME, &now);
    return state->common_offset + (now.tv_sec * 1000000000L + now.tv_nsec - state->origin) / 1000 * state->drift / 1000;
}
static struct timespec add_offset(const struct timespec *value, long offset) {
    long time = value->tv_sec * 1000000000L + value->tv_nsec + offset;
    return (struct timespec){time / 1000000000L, time % 1000000000L};
}
int clock_gettime(clockid_t id, struct timespec *value) {
    if (!state) initialize_library();
    int result = read_real_clock(id, value), is_wall = id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE;
    if (!result && (is_wall || id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE || id == CLOCK_BOOTTIME))
        *value = add_offset(value, get_common_offset() + (is_wall ? state->wall_offset : 0));
    return result;
}
/* A slow host takes `receive_delay` for each read from a socket. */
ssize_t recv(int descriptor, void *buffer, size_t length, int flags) {
    if (state->receive_delay) nanosleep(&(struct timespec){0, state->receive_delay}, 0);
    return make_real_syscall(SYS_recvfrom, descriptor, buffer, length, flags, 0L, 0L);
}
/* Converts the absolute deadline of a futex wait back to the kernel's monotonic clock. */
long syscall(long number, long address, long operation, long value, struct timespec *deadline,
             long second_address, long mask) {
    if (!state) initialize_library();
    struct timespec converted;
    if (number == SYS_futex && (operation & ~FUTEX_PRIVATE_FLAG & 0xFFFF) == FUTEX_WAIT_BITSET
        && deadline && deadline->tv_sec < 1L << 32) {
        converted = add_offset(deadline, -get_common_offset());
        deadline = &converted;
    }
    return make_real_syscall(number, address, operation, value, deadline, second_address, mask);
}
"""


def format_time(micros):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(micros // 10**6)) + f".{micros % 10**6:06d}Z"


def get_micros():
    return time.time_ns() // 1000


def format_line(micros, message, level="info", **fields):
    return json.dumps({"time": format_time(micros), "level": level, "message": message, **fields}) + "\n"


def wait_until(is_done, description, timeout=30, period=0.1):
    deadline = time.time() + timeout
    while not is_done():
        if time.time() > deadline:
            raise RuntimeError(f"timeout after {timeout} s: {description}")
        time.sleep(period)


def get_ip_address(index):
    return f"10.119.{index // 250}.{index % 250 + 1}"


def create_namespace(ip_address, mtu):
    """Returns the file descriptors of a new network namespace and of its TUN device."""
    descriptors = []

    def configure_namespace():
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"tun0", 0x1001))  # TUNSETIFF with IFF_TUN | IFF_NO_PI
        with socket.socket() as control:
            for request, address in ((0x8916, ip_address), (0x891C, "255.255.0.0")):  # SIOCSIFADDR, SIOCSIFNETMASK
                fcntl.ioctl(
                    control, request, struct.pack("16sH2x4s16x", b"tun0", socket.AF_INET, socket.inet_aton(address))
                )
            for request, value in ((0x8922, mtu), (0x8943, 10000)):  # SIOCSIFMTU, SIOCSIFTXQLEN
                fcntl.ioctl(control, request, struct.pack("16si20x", b"tun0", value))
            for name in (b"lo", b"tun0"):
                fcntl.ioctl(
                    control, 0x8914, struct.pack("16sH22x", name, 0x41)
                )  # SIOCSIFFLAGS with IFF_UP | IFF_RUNNING
        descriptors.extend([os.open("/proc/thread-self/ns/net", os.O_RDONLY), device])

    thread = threading.Thread(target=configure_namespace)
    thread.start()
    thread.join()
    if not descriptors:
        raise RuntimeError("cannot create a network namespace with a TUN device")
    return descriptors


def compute_checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", ~(total + (total >> 16)) & 0xFFFF)


def build_reset(packet):
    """Returns the RST with which a firewall answers the TCP `packet`, or None if that is itself one."""
    source_port, destination_port, sequence, acknowledgment, _, flags = struct.unpack_from("!HHIIBB", packet, 20)
    if flags & 4:
        return None
    addresses = packet[16:20] + packet[12:16]
    numbers = (acknowledgment, 0, 0x50, 0x04) if flags & 0x10 else (0, (sequence + 1) & 0xFFFFFFFF, 0x50, 0x14)
    segment = struct.pack("!HHIIBBH", destination_port, source_port, *numbers, 0)
    segment += compute_checksum(addresses + struct.pack("!HH", 6, 20) + segment + bytes(4)) + bytes(2)
    header = struct.pack("!BBHIBB", 0x45, 0, 40, 0x4000, 64, 6)
    return header + compute_checksum(header + addresses) + addresses + segment


def forward_packets(devices, links):
    """Never returns. A link keeps the order of its packets, and drops those that would queue for over 2 s."""
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
    count, poller, queue, numbers = len(devices), select.epoll(), [], itertools.count()
    indexes, idle_times, last_arrivals = {device: index for index, device in enumerate(devices)}, {}, {}
    for device in devices:
        poller.register(device, select.EPOLLIN)
    while True:
        for device, _ in poller.poll(max(queue[0][0] - time.monotonic(), 0) if queue else 1):
            for _ in range(64):
                try:
                    packet = os.read(device, 65536)
                except BlockingIOError:
                    break
                destination = packet[18] * 250 + packet[19] - 1
                if packet[0] != 0x45 or packet[9] != 6 or not 0 <= destination < count:
                    continue
                link = (indexes[device] * count + destination) * 5
                delay, jitter, loss, rate, action = links[link : link + 5]
                if action == RESET and (reset := build_reset(packet)):
                    os.write(device, reset)
                if (
                    action in (DROP, RESET)
                    or (action == DROP_CONNECTS and packet[33] & 0x12 == 2)
                    or (loss and random.random() < loss)
                ):
                    continue
                arrival = now = time.monotonic()
                if rate:
                    arrival = max(now, idle_times.get(link, 0)) + len(packet) / rate
                    if arrival > now + 2:
                        continue
                    idle_times[link] = arrival
                arrival = last_arrivals[link] = max(
                    arrival + delay + jitter * random.random(), last_arrivals.get(link, 0)
                )
                if arrival <= now and not queue:
                    os.write(devices[destination], packet)
                else:
                    heapq.heappush(queue, (arrival, next(numbers), destination, packet))
        while queue and queue[0][0] <= time.monotonic():
            _, _, destination, packet = heapq.heappop(queue)
            os.write(devices[destination], packet)


class Fleet:
    """Node NAME reads ROOT/logs/NAME/*.log. Clients run on the hosts `client_hosts`.

    `regions` and `groups` map a node name to its `region` label and to its source's access group. With `registrars`,
    there is an ephemeral pool `web`, whose agents can run on `client_hosts` too. With `is_loopback`, all share one
    namespace, and no link has faults.
    """

    def __init__(
        self,
        node_names,
        regions=None,
        groups=None,
        defaults="",
        client_hosts=("client",),
        mtu=9000,
        registrars=(),
        is_loopback=False,
    ):
        self.root = tempfile.mkdtemp(prefix="insitu-network-", dir=os.environ.get("SCRATCH_DIRECTORY"))
        self.node_names, self.hosts, self.regions = list(node_names), [*node_names, *client_hosts], regions or {}
        self.indexes = {name: index for index, name in enumerate(self.hosts)}
        self.agents, self.clients, self.clocks = {}, [], {}
        self.namespaces, self.devices = zip(
            *(create_namespace(get_ip_address(index), mtu) for index in range(len(self.hosts))), strict=False
        )
        self.is_loopback = is_loopback
        self.links = multiprocessing.RawArray("d", len(self.hosts) ** 2 * len(LINK_FIELDS))
        self.forwarder = multiprocessing.Process(target=forward_packets, args=(self.devices, self.links), daemon=True)
        self.forwarder.start()
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-x", "c", "-", "-o", f"{self.root}/clock.so", "-ldl"],
            input=CLOCK_LIBRARY.encode(),
            check=True,
        )
        text = f"[defaults]\nlimits = {{ scan_threads = 1, network_threads = 1 }}\n{defaults}\n"
        for index, name in enumerate(self.node_names):
            os.makedirs(self.get_log_directory(name))
            with open(f"{self.root}/{name}.clock", "w+b") as file:
                file.truncate(40)
                self.clocks[name] = (ctypes.c_int64 * 5).from_buffer(mmap.mmap(file.fileno(), 40))
            address = f"127.119.0.1:{PORT + index}" if is_loopback else f"{get_ip_address(index)}:{PORT}"
            text += f'[[node]]\nname = "{name}"\naddress = "{address}"\nstate_directory = "{self.root}/state/{name}"\n'
            text += "registrar = true\n" * (name in registrars)
            text += f'labels = {{ region = "{self.regions[name]}" }}\n' if name in self.regions else ""
            text += f'[[node.source]]\npaths = ["{self.get_log_directory(name)}/*.log"]\n'
            text += f'group = "{groups[name]}"\n' if groups and name in groups else ""
        with open(f"{self.root}/inventory.toml", "w") as file:
            file.write(text + "[pool.web]\nephemeral = true\n" * bool(registrars))
        self.run_operator_command("init", "--inventory", f"{self.root}/inventory.toml")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        processes = [*self.agents.values(), *self.clients]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self.forwarder.kill()
        self.forwarder.join()
        for descriptor in (*self.namespaces, *self.devices):
            os.close(descriptor)
        if os.environ.get("KEEP_DIRECTORY") != "1":
            shutil.rmtree(self.root, ignore_errors=True)

    def set_links(self, sources, destinations, is_symmetric=True, **values):
        """Sets the LINK_FIELDS in `values` for the packets from each of `sources` to each of `destinations`."""
        for pair in itertools.product(sources, destinations):
            for source, destination in (pair, pair[::-1])[: 1 + is_symmetric]:
                for field, value in values.items():
                    self.links[
                        (self.indexes[source] * len(self.hosts) + self.indexes[destination]) * 5
                        + LINK_FIELDS.index(field)
                    ] = value

    def step_clock(self, name, micros):
        self.clocks[name][0] += micros * 1000

    def set_drift(self, name, parts_per_million):
        self.pause_agent(name)
        time.sleep(0.005)
        (_, origin, drift), now = self.clocks[name][:3], time.time_ns()
        self.clocks[name][3] += (now - origin) * drift // 10**6
        self.clocks[name][1:3] = [now, parts_per_million]
        self.resume_agent(name)

    def set_receive_delay(self, name, seconds):
        self.clocks[name][4] = int(seconds * 10**9)

    def pause_machine(self, name, seconds, stops_monotonic_clock=True):
        """As a hypervisor does: the monotonic clock stands still, and the wall clock is right afterwards."""
        self.pause_agent(name)
        time.sleep(seconds + 0.05)
        self.clocks[name][3] -= int(seconds * 10**9) * stops_monotonic_clock
        self.clocks[name][0] += int(seconds * 10**9) * stops_monotonic_clock
        self.resume_agent(name)

    def read_clock(self, name, true_micros=None):
        """What the clock of `name` shows at `true_micros`, which must not precede its last change."""
        (wall_offset, origin, drift, common_offset), true_micros = self.clocks[name][:4], true_micros or get_micros()
        return true_micros + (wall_offset + common_offset) // 1000 + (true_micros - origin // 1000) * drift // 10**6

    def get_log_directory(self, name):
        return f"{self.root}/logs/{name}"

    def append_lines(self, name, lines, file_name="app.log"):
        """The file's modification time follows the node's clock."""
        with open(f"{self.get_log_directory(name)}/{file_name}", "a") as file:
            file.write("".join(lines))
        os.utime(file.name, ns=(self.read_clock(name) * 1000,) * 2)

    def log_event(self, name, message, trace_number, true_micros=None, level="info", **fields):
        """Appends an event with the node's time. Its service is the node name up to the first dash."""
        self.append_lines(
            name,
            [
                format_line(
                    self.read_clock(name, true_micros),
                    message,
                    level,
                    service=name.split("-")[0],
                    trace_id=f"{trace_number + (0xAB << 120):032x}",
                    **fields,
                )
            ],
        )

    def enter_namespace(self, host):
        return [
            "nsenter",
            f"--net=/proc/{os.getpid()}/fd/{self.namespaces[0 if self.is_loopback else self.indexes[host]]}",
        ]

    def run_operator_command(self, *arguments):
        """Such a command may dial the nodes, whose addresses exist only in the fleet's namespaces."""
        command = [*self.enter_namespace(self.hosts[-1]), BINARY, *arguments, "--dir", f"{self.root}/cluster"]
        return subprocess.run(command, check=True, capture_output=True).stdout

    def start_pool_agent(self, host, name):
        os.makedirs(self.get_log_directory(host), exist_ok=True)
        with open(f"{self.root}/token", "wb") as file:
            file.write(self.run_operator_command("pool", "token", "web"))
        with open(f"{self.root}/{host}.stderr", "ab") as stderr:
            self.agents[host] = subprocess.Popen(
                [
                    *self.enter_namespace(host),
                    BINARY,
                    "agent",
                    "--join-token-file",
                    file.name,
                    "--name",
                    name,
                    "--state-directory",
                    f"{self.root}/state/{host}",
                    "--address",
                    f"{get_ip_address(self.indexes[host])}:{PORT}",
                    "--log-directory",
                    self.get_log_directory(host),
                ],
                stdout=subprocess.PIPE,
                stderr=stderr,
            )
        self.wait_until_ready(host)

    def leave_pool(self, host):
        subprocess.run(
            [*self.enter_namespace(host), BINARY, "node", "leave", "--state-directory", f"{self.root}/state/{host}"],
            check=True,
            capture_output=True,
        )
        self.stop_agent(host)

    def spawn_agent(self, name):
        environment = ["env", f"LD_PRELOAD={self.root}/clock.so", f"CLOCK_STATE_PATH={self.root}/{name}.clock"]
        with open(f"{self.root}/{name}.stderr", "ab") as stderr:
            self.agents[name] = subprocess.Popen(
                [
                    *self.enter_namespace(name),
                    *environment,
                    BINARY,
                    "agent",
                    "--config",
                    f"{self.root}/cluster/nodes/{name}/agent.toml",
                ],
                stdout=subprocess.PIPE,
                stderr=stderr,
            )

    def wait_until_ready(self, name):
        with self.agents[name].stdout as stdout:
            if stdout.readline() != b"ready\n":
                raise RuntimeError(f"agent {name} did not start: {open(f'{self.root}/{name}.stderr').read()[-600:]}")

    def start_agents(self, names=None):
        for name in names or self.node_names:
            self.spawn_agent(name)
        for name in names or self.node_names:
            self.wait_until_ready(name)

    def stop_agent(self, name, signal_number=signal.SIGKILL):
        self.agents[name].send_signal(signal_number)
        self.agents[name].wait(timeout=60)

    def pause_agent(self, name):
        self.agents[name].send_signal(signal.SIGSTOP)

    def resume_agent(self, name):
        self.agents[name].send_signal(signal.SIGCONT)

    def set_coordinators(self, names, config_name="client.toml"):
        lines = [line for line in open(f"{self.root}/cluster/{config_name}") if not line.startswith("coordinators")]
        with open(f"{self.root}/cluster/{config_name}", "w") as file:
            file.write(f"coordinators = {json.dumps(list(names))}\n" + "".join(lines))

    def build_command(self, *arguments, config_name="client.toml", host="client"):
        return [
            *self.enter_namespace(host),
            BINARY,
            *arguments,
            "-o",
            "ndjson",
            "--config",
            f"{self.root}/cluster/{config_name}",
        ]

    def start_query(self, *arguments, **options):
        process = subprocess.Popen(
            self.build_command(*arguments, **options), stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        self.clients = [client for client in self.clients if client.returncode is None] + [process]
        return process

    def run_query(self, *arguments, **options):
        """Returns the records."""
        return read_records(self.start_query(*arguments, **options))

    def run_complete_query(self, *arguments, **options):
        """Returns the records of a result that has no missing node, which a busy machine may need several tries for."""
        for _ in range(5):
            records = self.run_query(*arguments, "--stall-timeout", "10s", **options)
            if not list_failed_nodes(records[-1], ("missing",)):
                return records
        raise RuntimeError(f"no result covers all nodes: {describe_summary(records[-1])}")


def read_records(process):
    stdout, stderr = process.communicate(timeout=100)
    if not stdout:
        raise RuntimeError(f"the query exited with {process.returncode}: {stderr.decode()}")
    return [json.loads(line) for line in stdout.splitlines()]


def list_failed_nodes(summary, statuses=("missing", "partial", "pending")):
    """Returns the reason by node name."""
    return {node["node"]: node.get("reason") for node in summary["coverage"]["nodes"] if node["status"] in statuses}


def describe_summary(summary):
    count, failed = summary["count"], list_failed_nodes(summary)
    return (
        f"status={summary['status']} total={count['total']} certain={count['certain']} exact={count['exact']} "
        f"failed_nodes={len(failed)} {dict(itertools.islice(failed.items(), 4))} notices={summary['notices']}"
    )


def is_exact(summary):
    return summary["status"] == "complete" and summary["count"]["exact"]


def has_no_certain_match(summary, is_control):
    """The result of a control must also be `complete` and exact."""
    return summary["count"]["certain"] == 0 and (is_exact(summary) or not is_control)


def run_reproduction(reproduce):
    """`reproduce(is_control)` returns (is_correct, expected, observed). Exits with 0, 1 (bug) or 2 (harness
    failure).
    """
    try:
        is_correct, expected, observed = reproduce("--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"harness failure: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}\nobserved: {observed}")
    sys.exit(0 if is_correct else 1)
