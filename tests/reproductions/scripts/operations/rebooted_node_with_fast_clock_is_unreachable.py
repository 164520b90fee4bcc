"""2303. A node whose clock is 2 minutes ahead of the client's is `unreachable` for 2 minutes after each reboot.

A time namespace gives the agent an uptime of 0. In the control, the agent restarts without a reboot.
"""

# needs: root

import time

from fleet_support import BINARY, IS_CONTROL, run_reproduction


def reproduce(fleet):
    fleet.deploy(["infra-1", "payment-1"], settings={"payment-1": 'simulated_clock_offset = "2m"'})
    fleet.stop_agents("payment-1")
    time.sleep(2)
    uptime = int(time.clock_gettime(time.CLOCK_BOOTTIME))
    prefix = [] if IS_CONTROL else ["unshare", "--time", f"--boottime=-{uptime}"]
    fleet.spawn_process("payment-1", [*prefix, BINARY, "agent", "--config", f"{fleet.root}/etc/payment-1/agent.toml"])
    fleet.require_ready("payment-1")
    fleet.wait_for_complete_result(5)
    result, own_result = fleet.search(), fleet.search("--coordinator", "payment-1")
    return result.status == "complete", f"{result.describe()}; as the coordinator: {own_result.describe()}"


run_reproduction(reproduce)
