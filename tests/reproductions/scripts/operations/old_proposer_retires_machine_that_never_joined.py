"""2305. With 2 of 3 registrars upgraded, `node reconcile` prints `terminated`, but retires a machine that never joined.

The first registrar runs 0.4.0, and proposes the request under its own rules. In the control, all three are upgraded.
"""

# needs: previous-binary

import os

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\n", binary=os.environ["INSITU_PREVIOUS_BINARY"])
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["service started"])
    fleet.start_pool_agents("web-1")
    for name in REGISTRARS if IS_CONTROL else REGISTRARS[1:]:
        fleet.stop_agents(name)
        fleet.start_agents(name)
    assert fleet.wait_for_complete_result()
    fleet.reconcile_pool(["web-1", "web-2"])
    output, result = fleet.reconcile_pool(["web-1"], check=False).output, fleet.search()
    is_retired = result.nodes["web-2"].get("reason") == "retired"
    return not is_retired, f"the command says {output!r}; {result.describe()}"


run_reproduction(reproduce)
