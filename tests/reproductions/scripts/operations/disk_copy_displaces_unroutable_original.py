"""2206. A refused clone runs its `node leave` hook without a route to the original, and its agent then restarts.

The clone becomes the member. The original runs on, but complete results have neither its lines nor a gap.
In the control, the route stays.
"""

# needs: root
# seconds: 20

import subprocess
import time

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    for machine in ["web-1", "clone"]:
        write_log(fleet.get_log_path(machine), ["service started"])
    fleet.start_pool_agents("web-1")
    subprocess.run(["cp", "-a", f"{fleet.root}/state/web-1", f"{fleet.root}/state/clone"])
    fleet.spawn_pool_agent("clone", name="web-1")
    assert not fleet.wait_until_ready("clone") and fleet.agents["clone"].wait(10) == 1, "the clone was not refused"
    route = ["unreachable", fleet.get_address("web-1").split(":")[0], "table", "local"]
    if not IS_CONTROL:
        subprocess.run(["ip", "route", "add", *route], check=True)
    hook_output = get_last_line(fleet.leave_pool("clone", check=False).output)
    if not IS_CONTROL:
        subprocess.run(["ip", "route", "delete", *route], check=True)
    fleet.spawn_pool_agent("clone", name="web-1")
    is_clone_ready = fleet.wait_until_ready("clone")
    write_log(fleet.get_log_path("web-1"), ["payment failed"] * 5, time.time())
    time.sleep(10)
    # If the original pings a peer at the right moment, results name a second machine, but only for a minute.
    fleet.wait_for_complete_result(120)
    result = fleet.run_query("search", "failed", "--since", "5m")
    has_gap = any(gap["reason"] != "before_oldest_log" for gap in result.nodes["web-1"]["gaps"])
    return len(result.texts) == 5 or result.status != "complete" or has_gap, (
        f"the hook: {hook_output}; clone ready: {is_clone_ready}; {len(result.texts)} of 5 lines: {result.describe()}"
    )


enter_namespaces()
run_reproduction(reproduce)
