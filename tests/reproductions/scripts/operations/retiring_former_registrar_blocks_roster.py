"""1598. `node retire` of a registrar whose role `init` has moved, but the fleet has not yet, must be refused or must
leave a working fleet.

The control runs `node publish` between the two.
"""

# seconds: 40

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction

POOLS = "[pool.web]\nephemeral = true\n"


def reproduce(fleet):
    nodes = ["trial-1", *REGISTRARS]
    fleet.deploy(nodes, ["trial-1"], POOLS)
    fleet.initialize(nodes, REGISTRARS, POOLS)
    if IS_CONTROL:
        fleet.run_operator_command("node", "publish")
    retirement = fleet.run_operator_command("node", "retire", "trial-1", check=False)
    publication = fleet.run_operator_command("node", "publish", check=False)
    fleet.create_token("web")
    fleet.spawn_pool_agent("web-1")
    has_joined = fleet.wait_until_ready("web-1", 20)
    result = fleet.run_query("search", "*", "--since", "5s")
    return (
        has_joined,
        (
            f"`node retire` exit {retirement.returncode}, `node publish` exit {publication.returncode}, a machine "
            f"can join: {has_joined}; {result.describe()}"
        ),
    )


run_reproduction(reproduce)
