"""1585. `node retire NAME` must refuse a stolen machine for good, also after the timer's `node reconcile` has
terminated it.

The control retires the node before any reconciliation.
"""

import os
import signal

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents("web-1", "web-2")
    fleet.stop_agents("web-2", signal_number=signal.SIGKILL)
    if not IS_CONTROL:
        fleet.reconcile_pool(["web-1"])
    retirement = fleet.run_operator_command("node", "retire", "web-2", check=False)
    os.remove(f"{fleet.root}/token-web")
    write_log(fleet.get_log_path("web-2"), ["written on the stolen machine"])
    fleet.spawn_pool_agent("web-2")
    is_admitted = fleet.wait_until_ready("web-2", 15)
    result = fleet.search()
    return not is_admitted, (
        f"`node retire` exit {retirement.returncode} ({get_last_line(retirement.output)}); the machine is admitted "
        f"again without a token: {is_admitted}; {result.describe()}"
    )


run_reproduction(reproduce)
