"""2662. The first of three registrars has a clock that is 15 minutes fast. Its refusal is final, so `node reconcile`
and `node retire` fail although a majority is healthy.

In the control, the last registrar has the fast clock.
"""

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction


def reproduce(fleet):
    settings = {REGISTRARS[-1 if IS_CONTROL else 0]: 'simulated_clock_offset = "15m"'}
    fleet.initialize(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n", settings=settings)
    fleet.install_user("admin")
    for name in REGISTRARS:
        fleet.install_node(name)
    fleet.start_agents(*REGISTRARS)
    fleet.create_token("web")
    fleet.start_pool_agents("web-1", "web-2", "web-3")
    fleet.stop_agents("web-1", signal_number=9)
    results = [
        fleet.reconcile_pool(["web-2", "web-3"], check=False),
        fleet.run_operator_command("node", "retire", "web-2", check=False),
    ]
    observation = "; ".join(f"exit {result.returncode}: {get_last_line(result.output)}" for result in results)
    return all(result.returncode == 0 for result in results), observation


run_reproduction(reproduce)
