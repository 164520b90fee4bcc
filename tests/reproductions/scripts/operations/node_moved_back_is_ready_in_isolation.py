"""2309. A node moves back to its first machine, which still has its state directory and has no route to the fleet.

It prints `ready`, while complete results read only the second machine. In the control, its state directory is empty.
"""

# needs: root
# seconds: 15

import shutil
import time

from fleet_support import BINARY, IS_CONTROL, REGISTRARS, enter_namespaces, run_reproduction, write_log


def reproduce(fleet):
    nodes = [*REGISTRARS, "payment-1"]
    fleet.deploy(nodes, REGISTRARS)
    # The agent stores its confirmed inventory and its roster.
    time.sleep(3)
    fleet.initialize(nodes, REGISTRARS, machines={"payment-1": "spare"})
    fleet.stop_agents("payment-1")
    fleet.install_node("payment-1", "spare")
    write_log(fleet.get_log_path("spare"), ["written on the spare machine"])
    fleet.start_agents("spare")
    assert fleet.wait_for_complete_result()
    fleet.initialize(nodes, REGISTRARS)
    fleet.install_node("payment-1")
    if IS_CONTROL:
        shutil.rmtree(f"{fleet.root}/state/payment-1")
    write_log(fleet.get_log_path("payment-1"), ["written after the return"] * 5)
    # The agent's network namespace has a route only to its own address.
    host = fleet.get_address("payment-1").split(":")[0]
    script = f'ip link set lo up && ip address flush dev lo && ip address add {host}/32 dev lo && exec "$@"'
    agent_command = [BINARY, "agent", "--config", f"{fleet.root}/etc/payment-1/agent.toml"]
    fleet.spawn_process("payment-1", ["unshare", "--net", "sh", "-c", script, "sh", *agent_command])
    is_ready = fleet.wait_until_ready("payment-1", 10)
    assert fleet.agents["payment-1"].poll() is None, fleet.read_diagnostics("payment-1")
    result = fleet.run_query("search", "node:payment-1", "--since", "1h", "--coordinator", "infra-1")
    line_count = result.count_lines("after the return")
    return not is_ready or result.status != "complete" or line_count == 5, (
        f"ready: {is_ready}; {line_count} of the machine's 5 new lines: {result.describe()}"
    )


enter_namespaces()
run_reproduction(reproduce)
