"""2665. An autoscaler recreates a crashed machine under its name, with an empty disk. The new agent is refused, and
told to run `node reconcile`. That changes nothing, since the name is listed, so all results stay `partial`.

In the control, one list lacks the name before the new machine starts.
"""

# seconds: 15

import shutil

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents("web-1", "web-2")
    fleet.stop_agents("web-1", signal_number=9)
    shutil.rmtree(f"{fleet.root}/state/web-1")
    write_log(fleet.get_log_path("web-1"), ["line of the new machine"])
    if IS_CONTROL:
        fleet.reconcile_pool(["web-2"])
    for _ in range(3):
        fleet.spawn_pool_agent("web-1")
        if fleet.wait_until_ready("web-1"):
            result = fleet.search()
            return result.count_lines("new machine") == 1, result.describe()
        output = fleet.reconcile_pool(["web-1", "web-2"]).output
    return False, f"{get_last_line(fleet.read_diagnostics('web-1'))}; {output.strip()}; {fleet.search().describe()}"


run_reproduction(reproduce)
