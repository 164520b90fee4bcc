"""2308. An image's build empties the state directory of a running pool agent, which writes its private key there again.

A machine from that image is refused. In the control, the agent is stopped first.
"""

import os
import shutil
import time

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents("builder")
    if IS_CONTROL:
        fleet.stop_agents("builder")
    directory = f"{fleet.root}/state/builder"
    time.sleep(1)
    shutil.rmtree(directory, ignore_errors=True)
    os.makedirs(directory, exist_ok=True)
    time.sleep(5)
    if not IS_CONTROL:
        fleet.stop_agents("builder")
    names = sorted(os.listdir(directory))
    shutil.copytree(directory, f"{fleet.root}/state/web-1")
    fleet.spawn_pool_agent("web-1")
    is_ready = fleet.wait_until_ready("web-1")
    return is_ready, f"the image has {names}; its machine says {get_last_line(fleet.read_diagnostics('web-1'))}"


run_reproduction(reproduce)
