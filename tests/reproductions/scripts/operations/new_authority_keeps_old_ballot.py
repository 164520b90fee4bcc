"""1588. Replacing the authority as docs/guide/operations.md says must give a working fleet, also with registrars.

The control also deletes each registrar's `registrar-ballot`, which no document mentions.
"""

# seconds: 40

import os
import shutil

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction

POOLS = "[pool.web]\nephemeral = true\n"


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, POOLS)
    fleet.create_token("web")
    fleet.start_pool_agents("web-1")
    fleet.stop_agents(*REGISTRARS, "web-1")
    fleet.directory = f"{fleet.root}/new-cluster"
    fleet.initialize(REGISTRARS, REGISTRARS, POOLS)
    shutil.rmtree(f"{fleet.root}/home/admin")
    fleet.install_user("admin")
    for name in REGISTRARS:
        fleet.install_node(name)
        ballot_path = f"{fleet.root}/state/{name}/registrar-ballot"
        if IS_CONTROL and os.path.exists(ballot_path):
            os.remove(ballot_path)
        fleet.spawn_agent(name)
    ready_count = sum(fleet.wait_until_ready(name, 10) for name in REGISTRARS)
    publication = fleet.run_operator_command("node", "publish", check=False)
    fleet.create_token("web")
    fleet.spawn_pool_agent("web-2")
    has_joined = fleet.wait_until_ready("web-2", 20)
    result = fleet.search()
    return has_joined and result.status == "complete", (
        f"{ready_count} registrars ready, `node publish` exit {publication.returncode}, new machine joined: "
        f"{has_joined}, search: {result.describe()}"
    )


run_reproduction(reproduce)
