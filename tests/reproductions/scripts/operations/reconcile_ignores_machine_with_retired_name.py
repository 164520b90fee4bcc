"""1589. A machine that the autoscaler lists, and that has not joined, must be `missing`.

The machine has the host name of a retired node, so its join is refused. In the control it has an unused name, and runs
no agent.
"""

import time

from fleet_support import IS_CONTROL, REGISTRARS, format_time, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents("web-1", "ip-10-0-0-7")
    fleet.run_operator_command("node", "retire", "ip-10-0-0-7")
    fleet.stop_agents("ip-10-0-0-7")
    time.sleep(2)
    name, start_time = "ip-10-0-0-8" if IS_CONTROL else "ip-10-0-0-7", time.time()
    write_log(fleet.get_log_path("new-machine"), ["payment failed"] * 5, start_time + 0.1)
    if not IS_CONTROL:
        fleet.spawn_pool_agent("new-machine", name=name)
        fleet.wait_until_ready("new-machine", 10)
    reconciliation = fleet.reconcile_pool(["web-1", name], check=False)
    result = fleet.run_query("search", "failed", "--since", format_time(start_time))
    return len(result.texts) == 5 or result.status != "complete", (
        f"`node reconcile` exit {reconciliation.returncode} ({get_last_line(reconciliation.output)}); "
        f"{len(result.texts)} of 5 lines: {result.describe()}"
    )


run_reproduction(reproduce)
