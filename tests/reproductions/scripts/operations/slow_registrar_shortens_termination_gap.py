"""2661. The first of three registrars has a clock that is 5 minutes slow. A crashed machine that `node reconcile`
terminates then has no gap for its last 5 minutes, and results of that time are `complete` without naming it.

With `--retire`, `node retire` removes the machine. In the control, the last registrar has the slow clock.
"""

import sys
import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log


def reproduce(fleet):
    settings = {REGISTRARS[-1 if IS_CONTROL else 0]: 'simulated_clock_offset = "-5m"'}
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n", settings=settings)
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["service started"], time.time() - 1200)
    write_log(fleet.get_log_path("web-1"), ["out of memory"], time.time() - 1)
    fleet.start_pool_agents("web-1", "web-2")
    assert fleet.search().count_lines("memory") == 1
    fleet.stop_agents("web-1", signal_number=9)
    if "--retire" in sys.argv:
        fleet.run_operator_command("node", "retire", "web-1")
    else:
        fleet.reconcile_pool(["web-2"])
    result = fleet.run_query("search", "memory", "--since", "2m")
    return bool(result.nodes.get("web-1", {}).get("gaps")), result.describe()


run_reproduction(reproduce)
