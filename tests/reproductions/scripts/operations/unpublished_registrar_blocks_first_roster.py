"""2313. `init` names a first registrar that is down. Before any publication, the operator chooses three others.

They wait for that node, which never had the role, so the fleet gets no roster. The control chooses them at once.
"""

# seconds: 25

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until


def reproduce(fleet):
    nodes = [*REGISTRARS, "trial"]
    fleet.deploy(nodes)
    fleet.stop_agents("trial")
    if not IS_CONTROL:
        fleet.initialize(nodes, ["trial"])
    fleet.initialize(nodes, REGISTRARS)
    fleet.run_operator_command("node", "publish", check=False)

    def search():
        return fleet.run_query("search", "node:infra-1", "--since", "1h")

    is_complete = wait_until(lambda: search().status == "complete", 10)
    return is_complete, search().describe()


run_reproduction(reproduce)
