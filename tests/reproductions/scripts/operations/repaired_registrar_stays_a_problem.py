"""2850. A registrar's disk is full for a moment, during one join. After the repair, `status --problems` says that it
does not vote until the next change of the roster, although it does.

In the control, the disk has space throughout.
"""

# needs: root
# seconds: 25

import os
import subprocess
import time

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, run_reproduction


def reproduce(fleet):
    directory = f"{fleet.root}/state/infra-3"
    os.makedirs(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", directory], check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", directory], check=False))
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    filler_path = f"{directory}/filler"
    block_count = 1 if IS_CONTROL else 30
    command = ["dd", "if=/dev/zero", f"of={filler_path}", "bs=1M", f"count={block_count}"]
    subprocess.run(command, capture_output=True, check=False)
    fleet.start_pool_agents("web-1")
    os.remove(filler_path)
    time.sleep(20)
    status = fleet.run_command("status", "--problems", "--config", fleet.get_client_config("admin"), check=False)
    return "does not vote" not in status.output, f"exit {status.returncode}: {status.output!r}"


enter_namespaces()
run_reproduction(reproduce)
