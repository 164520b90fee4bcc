"""1420. All registrars lose their disks while a pool's node is down, and results are complete without that node.

This is a stated assumption. In the control, only one loses its disk.
"""

import shutil
import signal

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    # This user's client has seen no roster.
    fleet.add_user("alice")
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["event of web-1"])
    fleet.start_pool_agents("web-1")
    assert wait_until(lambda: fleet.search().count_lines("event of web-1") == 1, 60)
    fleet.stop_agents("web-1", *REGISTRARS, signal_number=signal.SIGKILL)
    for name in REGISTRARS[:1] if IS_CONTROL else REGISTRARS:
        shutil.rmtree(f"{fleet.root}/state/{name}")
    fleet.start_agents(*REGISTRARS)

    def is_decided():
        result = fleet.search(user="alice")
        return result.status == "complete" or "web-1" in result.nodes

    wait_until(is_decided, 60)
    result = fleet.search(user="alice")
    return "web-1" in result.nodes, result.describe()


run_reproduction(reproduce)
