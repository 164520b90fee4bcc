"""1590. A terminated machine that starts with its disk and a valid token must be searched again after a registrar was
replaced.

The control replaces a registrar that has not issued the machine's certificate.
"""

import signal

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction, write_log

POOLS = "[pool.web]\nephemeral = true\n"


def reproduce(fleet):
    nodes = [*REGISTRARS, "infra-4"]
    fleet.deploy(nodes, REGISTRARS, POOLS)
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["event of web-1"] * 4)
    fleet.start_pool_agents("web-1")
    fleet.leave_pool("web-1")
    fleet.stop_agents("web-1")
    fleet.initialize(nodes, [name for name in nodes if name != ("infra-3" if IS_CONTROL else "infra-1")], POOLS)
    fleet.run_operator_command("node", "publish")
    fleet.create_token("web")
    for _attempt in range(2):
        fleet.spawn_pool_agent("web-1")
        if is_ready := fleet.wait_until_ready("web-1", 20):
            break
        exit_code = fleet.agents["web-1"].poll()
        fleet.stop_agents("web-1", signal_number=signal.SIGKILL)
    result = fleet.search()
    cause = (
        "ready"
        if is_ready
        else f"not ready in 2 starts (exit {exit_code}: {get_last_line(fleet.read_diagnostics('web-1'))})"
    )
    return is_ready and result.count_lines(
        "event of web-1"
    ) == 4, f"{cause}; {result.count_lines('event of web-1')} of its 4 lines: {result.describe()}"


run_reproduction(reproduce)
