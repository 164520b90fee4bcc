"""2521. On a slow link to the client, each hedged attempt makes the relays deliver the page again, and those
deliveries delay the coordinators' heartbeats, which starts further attempts. The query gives no answer.

`serve` has 72 healthy nodes behind one link of 1 Mbit/s with a queue of 2 s. A page of 1.5 MB needs 12 s on it. The
control requests the same bytes as 19 timelines, which is below the minimum for deliveries. The bug shows if two of
three queries have no answer, although the link has carried their page five times.
"""

# needs: root, tun
# seconds: 120
# varies: race

import json
import os
import random
import subprocess
import time
from pathlib import Path

from network_fleet import BINARY, Fleet, format_line, get_ip_address, get_micros, run_reproduction

NODE_NAMES = [f"node-{index}" for index in range(72)]
TRACE_COUNT = 19
LINK_BYTES_PER_SECOND = 125_000
TIMEOUT_SECONDS = 70
MAX_MEGABYTES = 7.5
TOKEN = "0123456789abcdef0123"
REQUEST_PROGRAM = """
import http.client, sys
connection = http.client.HTTPConnection("127.0.0.1", 7480)
connection.request("GET", sys.argv[1], headers={"Authorization": "Bearer " + sys.argv[2]})
sys.stdout.buffer.write(connection.getresponse().read())
"""


class SharedLinkFleet(Fleet):
    """All agents have the first node's IP address, so their packets to the client share one link."""

    def enter_namespace(self, host: str) -> list[str]:
        namespace = self.namespaces[self.indexes[host] if host == "client" else 0]
        return ["nsenter", f"--net=/proc/{os.getpid()}/fd/{namespace}"]

    def run_operator_command(self, *arguments: str) -> bytes:
        inventory = Path(self.root, "inventory.toml")
        inventory.write_text(inventory.read_text().replace("127.119.0.1", get_ip_address(0)))
        return super().run_operator_command(*arguments)

    def count_client_bytes(self) -> int:
        command = [*self.enter_namespace("client"), "cat", "/proc/net/dev"]
        return int(subprocess.check_output(command, text=True).split("tun0:")[1].split()[0])


def write_logs(fleet: Fleet) -> None:
    generator, start = random.Random(1), get_micros() - 600 * 10**6
    for node_index, name in enumerate(NODE_NAMES):
        lines = [
            format_line(
                start + trace * 10**6 + node_index * 1000,
                "failed" if node_index == 0 else "called",
                trace_id=f"{trace + (0xAB << 120):032x}",
                payload=generator.randbytes(1000).hex(),
            )
            for trace in range(TRACE_COUNT)
        ]
        fleet.append_lines(name, lines)


def request_traces(fleet: Fleet, limit: int) -> list[dict]:
    """Returns no record after `TIMEOUT_SECONDS`."""
    path = f"/api/v1/traces?query=%7Bfailed%7D&limit={limit}"
    command = [*fleet.enter_namespace("client"), "python3", "-c", REQUEST_PROGRAM, path, TOKEN]
    try:
        output = subprocess.check_output(command, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return []
    return [json.loads(line) for line in output.splitlines()]


def reproduce(is_control: bool) -> tuple[bool, str, str]:
    with SharedLinkFleet(NODE_NAMES, mtu=1500, is_loopback=True) as fleet:
        write_logs(fleet)
        fleet.start_agents()
        options = ["--config", f"{fleet.root}/cluster/client.toml", "--token", TOKEN]
        server = subprocess.Popen([*fleet.enter_namespace("client"), BINARY, "serve", *options], stdout=subprocess.PIPE)
        fleet.clients.append(server)
        server.stdout.readline()
        limit = TRACE_COUNT if is_control else 100
        # A coordinator must have answered once within 15 ms, which a loaded machine may need several queries for.
        for _ in range(30):
            request_traces(fleet, limit)
        fleet.set_links([NODE_NAMES[0]], ["client"], is_symmetric=False, rate=LINK_BYTES_PER_SECOND)
        observations, failed_count, congested_count = [], 0, 0
        for _ in range(3):
            started, initial_bytes = time.monotonic(), fleet.count_client_bytes()
            records = request_traces(fleet, limit)
            status = records[-1].get("status", records[-1]) if records else "no answer"
            megabytes = (fleet.count_client_bytes() - initial_bytes) / 10**6
            observations.append(f"{status} after {time.monotonic() - started:.0f} s and {megabytes:.1f} MB")
            failed_count += status != "complete"
            congested_count += status != "complete" and megabytes > MAX_MEGABYTES
        if failed_count and congested_count < 2:
            raise RuntimeError(f"the machine's load can explain the failed queries: {observations}")
        expected = f"3 complete results, each within {TIMEOUT_SECONDS} s"
        return not failed_count, expected, "; ".join(observations)


run_reproduction(reproduce)
