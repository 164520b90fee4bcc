"""2674. A registrar whose disk hangs looks healthy in `status --problems`. A restart of another registrar then stops
all joins, since the hung one no longer reports its votes, and `status` still names neither.

In the control, the disk works.
"""

# needs: root, block-device
# seconds: 30

import os
import subprocess

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, run_reproduction


def reproduce(fleet):
    directory, image = f"{fleet.root}/state/infra-1", f"{fleet.root}/disk"
    os.makedirs(directory)
    for command in ["truncate", "-s", "40M", image], ["mkfs.ext4", "-q", image], ["mount", image, directory]:
        subprocess.run(command, check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", directory]))
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    try:
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", directory], check=True)
        fleet.start_pool_agents("web-1")
        fleet.stop_agents("infra-3")
        fleet.start_agents("infra-3")
        fleet.spawn_pool_agent("web-2")
        has_joined = fleet.wait_until_ready("web-2", 20)
        status = fleet.run_command("status", "--problems", "--config", fleet.get_client_config("admin"), check=False)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], capture_output=True)
    is_named = "infra-1" in status.output or "infra-3" in status.output
    return has_joined or is_named, f"web-2 has joined: {has_joined}; `status --problems` printed {status.output!r}"


enter_namespaces()
run_reproduction(reproduce)
