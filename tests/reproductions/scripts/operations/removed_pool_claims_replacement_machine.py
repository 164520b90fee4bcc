"""2847. A pool is replaced by one with a new name, as the manual says, and `node reconcile` still runs for the old
one's members. It lists a replacement machine that is booting as expected in the removed pool, which nobody can join.
The new pool then refuses that machine, and all results stay `partial`.

In the control, the replacement joins before `node reconcile` runs.
"""

# seconds: 15

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents("web-1")
    fleet.initialize(REGISTRARS, REGISTRARS, "[pool.web2]\nephemeral = true\n")
    fleet.run_operator_command("node", "publish")
    fleet.create_token("web2")
    machines = ["web-1", "web-2"]
    if not IS_CONTROL:
        fleet.reconcile_pool(machines, check=False)
    for _ in range(2):
        fleet.spawn_pool_agent("web-2", pool="web2")
        has_joined = fleet.wait_until_ready("web-2")
        for pool in ["web", "web2"]:
            fleet.reconcile_pool(machines, pool=pool, check=False)
        if has_joined:
            return fleet.wait_for_complete_result(), fleet.search().describe()
    return False, f"{get_last_line(fleet.read_diagnostics('web-2'))}; {fleet.search().describe()}"


run_reproduction(reproduce)
