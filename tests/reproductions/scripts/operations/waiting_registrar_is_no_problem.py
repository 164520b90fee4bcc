"""2674. `status --problems` does not name a registrar that cannot vote. Here its ballot file is a directory. With
`--recovery`, it has restarted while another one is down.

In the control, it votes, and is not named.
"""

# seconds: 20

import os
import sys

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.stop_agents("infra-2")
    if "--recovery" in sys.argv and not IS_CONTROL:
        fleet.stop_agents("infra-3")
    elif not IS_CONTROL:
        path = f"{fleet.root}/state/infra-2/registrar-ballot"
        if os.path.exists(path):
            os.remove(path)
        os.makedirs(f"{path}/entry")
    fleet.start_agents("infra-2")

    def read_status():
        config = fleet.get_client_config("admin")
        return fleet.run_command("status", "--problems", "--config", config, check=False).output

    is_named = wait_until(lambda: "infra-2: this registrar does not vote" in read_status(), 15 if IS_CONTROL else 60)
    return bool(is_named) != IS_CONTROL, read_status()


run_reproduction(reproduce)
