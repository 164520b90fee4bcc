"""1596. A pool's agent must restart and answer on a full state disk, also after an unrelated `user revoke`.

The control revokes no user.
"""

# needs: root

import os
import subprocess

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    state_path = f"{fleet.root}/state/web-1"
    os.makedirs(state_path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", state_path], check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", state_path]))
    write_log(fleet.get_log_path("web-1"), ["event of web-1"] * 4)
    fleet.start_pool_agents("web-1")
    if not IS_CONTROL:
        fleet.add_user("alice")
        fleet.run_operator_command("user", "revoke", "alice")
    fleet.stop_agents("web-1")
    subprocess.run(["dd", "if=/dev/zero", f"of={state_path}/filler", "bs=4096"], capture_output=True)
    fleet.spawn_pool_agent("web-1")
    is_ready = fleet.wait_until_ready("web-1", 20)
    cause = (
        "ready"
        if is_ready
        else f"exit {fleet.agents['web-1'].wait(5)}: {get_last_line(fleet.read_diagnostics('web-1'))}"
    )
    result = fleet.search()
    return result.count_lines("event of web-1") == 4, f"{cause}; {result.describe()}"


enter_namespaces()
run_reproduction(reproduce)
