"""1584. A machine starts from a copy of a member's disk, is refused, and is ended with the usual `node leave` hook.

The original runs all the time, and must stay in every complete result. In the control, the copy runs no hook.
"""

# seconds: 45

import subprocess
import time

from fleet_support import (
    IS_CONTROL,
    REGISTRARS,
    format_time,
    get_http_status,
    get_last_line,
    run_reproduction,
    wait_until,
    write_log,
)


def reproduce(fleet):
    metrics_address = fleet.get_address("metrics")
    fleet.deploy(REGISTRARS, REGISTRARS, f'[pool.web]\nephemeral = true\nmetrics_listen = "{metrics_address}"\n')
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["service started"])
    fleet.start_pool_agents("web-1")
    subprocess.run(["cp", "-a", f"{fleet.root}/state/web-1", f"{fleet.root}/state/web-2"])
    fleet.spawn_pool_agent("web-2")
    assert not fleet.wait_until_ready("web-2") and fleet.agents["web-2"].wait(10) == 1, "the copy was not refused"
    hook_output = "no hook" if IS_CONTROL else get_last_line(fleet.leave_pool("web-2", check=False).output)
    time.sleep(2)
    start_time = time.time()
    write_log(fleet.get_log_path("web-1"), ["payment failed"] * 5, start_time + 0.1)

    def search():
        return fleet.run_query("search", "failed", "--since", format_time(start_time))

    # A member checks its own entry every 30 s.
    wait_until(lambda: len(search().texts) == 5, 40, 1)
    result, reconciliation = search(), fleet.reconcile_pool(["web-1"])
    return len(result.texts) == 5 or result.status != "complete", (
        f"the copy's hook: {hook_output}; the original has /ready {get_http_status(metrics_address, '/ready')}; "
        f"{get_last_line(reconciliation.output)}; "
        f"{len(result.texts)} of its 5 new lines: {result.describe()}"
    )


run_reproduction(reproduce)
