"""1592. After the fixed nodes are rolled back to 0.3.0, a result without the running nodes of a pool must not be
`complete`.

The client has the roster with those nodes. The control restarts the fixed nodes with the same release.
"""

# seconds: 45
# needs: old-binary

import time

from fleet_support import BINARY, IS_CONTROL, OLD_BINARY, REGISTRARS, get_last_line, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["event of web-1"] * 4)
    fleet.start_pool_agents("web-1")
    assert fleet.search().count_lines("event of web-1") == 4
    for name in REGISTRARS:
        fleet.stop_agents(name)
        fleet.spawn_agent(name, binary=BINARY if IS_CONTROL else OLD_BINARY)
        if not fleet.wait_until_ready(name):
            assert not IS_CONTROL
            return True, f"0.3.0 does not start: {get_last_line(fleet.read_diagnostics(name))}"
    time.sleep(40)
    result = fleet.search("--coordinator", "infra-1")
    line_count = result.count_lines("event of web-1")
    return (
        result.status != "complete" or line_count == 4,
        f"40 s after the last restart, {line_count} of the 4 lines of web-1: {result.describe()}",
    )


run_reproduction(reproduce)
