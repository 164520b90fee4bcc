"""2312. An agent starts on a read-only disk, which is then repaired. `node leave` refuses its directory as a copy.

In the control, the disk is always writable.
"""

# needs: root

import os
import subprocess
import time

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, get_last_line, remount_directory, run_reproduction


def reproduce(fleet):
    directory = f"{fleet.root}/state/web-1"
    os.makedirs(directory)
    subprocess.run(["mount", "-t", "tmpfs", "none", directory], check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", directory]))
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents("web-1")
    fleet.stop_agents("web-1")
    if not IS_CONTROL:
        remount_directory(directory, "ro")
    fleet.start_pool_agents("web-1")
    remount_directory(directory, "rw")
    time.sleep(3)
    result = fleet.leave_pool("web-1", check=False)
    return result.returncode == 0, f"exit {result.returncode}: {get_last_line(result.output)}"


enter_namespaces()
run_reproduction(reproduce)
