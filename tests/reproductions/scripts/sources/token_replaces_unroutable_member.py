"""2302. While the registrars have no route to a Node, another agent with its token replaces the running member.

The member's agent never stops, and is `missing` for good once the route is back. The control keeps the route.
"""

# needs: root
# seconds: 45
import select
import subprocess
import time
from contextlib import suppress

import source_host
from source_host import ApiServer, Container, KubernetesFleet, run_command, run_main, wait_until, write_file

NODE_ADDRESS = "10.117.0.2"
source_host.ADDRESS = "10.117.0.1"


def check_behaviour(is_control):
    for command in [
        "netns add worker",
        "link add fleet type veth peer name node netns worker",
        f"address add {source_host.ADDRESS}/24 dev fleet",
        "link set fleet up",
        f"-n worker address add {NODE_ADDRESS}/24 dev node",
        "-n worker link set node up",
        "-n worker link set lo up",
    ]:
        run_command("ip", *command.split())
    # The second agent runs on the registrars' host, which does not have the Node's address.
    write_file("/proc/sys/net/ipv4/ip_nonlocal_bind", "1")
    api = ApiServer()
    Container("shop", "cart-0").write_lines("ERROR charge failed")
    api.set_node("worker", "first", NODE_ADDRESS)
    fleet = KubernetesFleet(api)
    arguments = fleet.build_pool_arguments("worker", "first", f"{NODE_ADDRESS}:7441")
    with open(f"{fleet.root}/worker.stderr", "ab") as error_file:
        command = ["nsenter", "--net=/run/netns/worker", source_host.get_binary(), "agent", *arguments]
        fleet.agents["worker"] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=error_file)
    fleet.wait_until_ready("worker")
    assert fleet.search_lines("failed").count == 1
    if not is_control:
        run_command("ip", "route", "add", "unreachable", NODE_ADDRESS)
    # The registrars' open connections to the Node must time out first.
    deadline, is_admitted = time.monotonic() + (5 if is_control else 40), False
    while not is_admitted and time.monotonic() < deadline:
        fleet.spawn_agent("second", *arguments[:-1], f"--state-directory={fleet.root}/state-second")
        output = fleet.agents["second"].stdout
        is_admitted = bool(select.select([output], [], [], 10)[0]) and output.readline() == b"ready\n"
        fleet.stop_agent("second")
        time.sleep(1)
    if not is_control:
        run_command("ip", "route", "delete", "unreachable", NODE_ADDRESS)
    with suppress(TimeoutError):
        wait_until("the Node answers", lambda: fleet.search_lines("failed").count == 1, 10)
    result, is_running = fleet.search_lines("failed"), fleet.agents["worker"].poll() is None
    return (
        not is_admitted and result.count == 1,
        "the second agent is refused, and the Node's line is found",
        f"second agent admitted: {is_admitted}; member's agent runs: {is_running}; {result.describe()}",
    )


run_main(check_behaviour)
