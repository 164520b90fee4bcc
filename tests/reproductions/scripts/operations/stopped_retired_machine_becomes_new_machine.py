"""2205. `node reconcile` runs while a retired machine shuts down: its agent has stopped, and it is still listed.

It invents `web-1 (new machine)`, which is `missing`, and then has a `deleted` gap without a start.
In the control, the autoscaler's list already lacks the machine.
"""

import time

from fleet_support import IS_CONTROL, REGISTRARS, format_time, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    for name in ["web-1", "web-2"]:
        write_log(fleet.get_log_path(name), ["service started"])
    fleet.start_pool_agents("web-1", "web-2")
    fleet.run_operator_command("node", "retire", "web-1")
    fleet.stop_agents("web-1")
    time.sleep(1)
    fleet.reconcile_pool(["web-2"] if IS_CONTROL else ["web-1", "web-2"])
    time.sleep(2)
    recent_result = fleet.run_query("search", "*", "--since", format_time(time.time() - 0.5))
    fleet.reconcile_pool(["web-2"])
    old_result = fleet.run_query("search", "*", "--since", "3d", "--until", "2d")
    return all("web-1 (new machine)" not in result.nodes for result in [recent_result, old_result]), (
        f"after the retirement: {recent_result.describe()}; "
        f"two days before, once the machine has ended: {old_result.describe()}"
    )


run_reproduction(reproduce)
