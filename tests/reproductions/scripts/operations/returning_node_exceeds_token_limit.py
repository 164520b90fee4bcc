"""1604. `pool token --max-nodes 2` must limit the token's members at any one time.

In the control, the machine that has left starts with an empty state directory.
"""

import shutil

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web", "--max-nodes", "2")
    for names in [("web-1", "web-2"), ("web-3", "web-4")]:
        fleet.start_pool_agents(*names)
        for name in names:
            fleet.leave_pool(name)
            fleet.stop_agents(name)
            if IS_CONTROL:
                shutil.rmtree(f"{fleet.root}/state/{name}")
    fleet.start_pool_agents("web-5", "web-6")
    for name in ["web-1", "web-2", "web-3", "web-4"]:
        fleet.spawn_pool_agent(name)
        fleet.wait_until_ready(name, 10)
    nodes = fleet.search().nodes
    member_count = sum(name.startswith("web") and node["status"] != "terminated" for name, node in nodes.items())
    return member_count <= 2, f"the token with --max-nodes 2 has {member_count} members"


run_reproduction(reproduce)
