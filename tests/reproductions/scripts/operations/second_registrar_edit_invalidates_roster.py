"""1587. Two `init` runs that change the registrars, and one `node publish`, must leave a roster that agents accept.

The operator first gives the role to the wrong nodes, and corrects the file before publishing. The control runs only the
second `init`.
"""

# seconds: 25

import time

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction

POOLS = "[pool.web]\nephemeral = true\n"


def reproduce(fleet):
    nodes = [*REGISTRARS, "infra-4", "infra-5"]
    fleet.deploy(nodes, REGISTRARS, POOLS)
    fleet.create_token("web")
    fleet.start_pool_agents("web-1", "web-2")
    # infra-2 is down during the change, so the votes are those of infra-1 and infra-3.
    fleet.stop_agents("infra-2")
    if not IS_CONTROL:
        fleet.initialize(nodes, ["infra-1", "infra-2", "infra-4"], POOLS)
    if fleet.initialize(nodes, ["infra-1", "infra-4", "infra-5"], POOLS, check=False).returncode != 0:
        # A refusal keeps the promise if publishing the first change makes the second possible.
        fleet.run_operator_command("node", "publish", check=False)
        fleet.initialize(nodes, ["infra-1", "infra-4", "infra-5"], POOLS)
    publication = fleet.run_operator_command("node", "publish", check=False)
    fleet.start_agents("infra-2")
    fleet.spawn_pool_agent("web-3")
    has_joined = fleet.wait_until_ready("web-3", 15)
    departure = fleet.leave_pool("web-2", check=False)
    reconciliation = fleet.reconcile_pool(["web-1", "web-3"], check=False)
    for name in ["infra-1", "infra-4", "infra-5"]:
        fleet.stop_agents(name)
        fleet.start_agents(name)
        time.sleep(3)
    is_complete = fleet.wait_for_complete_result(15)
    join_text = "ready" if has_joined else get_last_line(fleet.read_diagnostics("web-3"))
    return has_joined and departure.returncode == 0 and is_complete, (
        f"`node publish` exit {publication.returncode}, `node leave` exit {departure.returncode}, `node "
        f"reconcile` exit {reconciliation.returncode}, "
        f"join: {join_text}; after a rolling restart of the registrars: {fleet.search().describe()}"
    )


run_reproduction(reproduce)
