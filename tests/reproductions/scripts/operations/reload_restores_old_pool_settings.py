"""2023. A pool's node applies new settings while its state disk is full. A later SIGHUP, after space is free again,
restores the old settings until the next start, although `node publish` confirms the node.

The state directory is a tmpfs. The control leaves it with free space.
"""

# needs: root

import os
import signal
import subprocess
import time

from fleet_support import IS_CONTROL, REGISTRARS, enter_namespaces, run_reproduction, write_log

OLD_POOLS = '[pool.web]\nsource = [{ paths = ["cards.log"] }]\n'
NEW_POOLS = '[pool.web]\nsource = [{ paths = ["cards.log"], group = "payments" }, { paths = ["worker.log"] }]\n'


def reproduce(fleet):
    state_directory = f"{fleet.root}/state/web-1"
    os.makedirs(state_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", state_directory], check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", state_directory]))
    fleet.deploy(REGISTRARS, REGISTRARS, OLD_POOLS)
    fleet.create_token("web")
    for name in ["cards", "worker"]:
        write_log(fleet.get_log_path("web-1", f"{name}.log"), [f"{name} event {index}" for index in range(4)])
    fleet.start_pool_agents("web-1")
    fleet.add_user("bob", "--groups", "default")
    subprocess.run(
        ["dd", "if=/dev/zero", f"of={state_directory}/filler", "bs=4096", f"count={1 if IS_CONTROL else 4096}"],
        stderr=subprocess.DEVNULL,
    )
    fleet.initialize(REGISTRARS, REGISTRARS, NEW_POOLS)
    fleet.run_operator_command("node", "publish", check=False)
    count_before = fleet.search(user="bob").count_lines("cards event")
    os.remove(f"{state_directory}/filler")
    assert "4 of 4 nodes" in fleet.run_operator_command("node", "publish").output
    fleet.signal_agents("web-1", signal_number=signal.SIGHUP)
    time.sleep(5)
    result, leaked_count = fleet.search(), fleet.search(user="bob").count_lines("cards event")
    worker_count = result.count_lines("worker event")
    return leaked_count == 0 and worker_count == 4, (
        f"a user without the group reads {count_before} of its 4 lines before SIGHUP and {leaked_count} after it; "
        f"the new source gives {worker_count} of 4 lines, with the status {result.status}"
    )


enter_namespaces()
run_reproduction(reproduce)
