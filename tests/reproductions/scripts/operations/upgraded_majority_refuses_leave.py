"""2851. Two of three registrars are upgraded from 0.4.0, and one of those is down. The `node leave` of a removed pool's
member is refused at once, although a majority answers. The machine ends, and results are `partial`.

In the control, the registrar that is down is that of 0.4.0.
"""

# needs: previous-binary
# seconds: 10

import os

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n", binary=os.environ["INSITU_PREVIOUS_BINARY"])
    for name in REGISTRARS[:2]:
        fleet.stop_agents(name)
        fleet.start_agents(name)
    fleet.create_token("web")
    fleet.start_pool_agents("web-1")
    fleet.initialize(REGISTRARS, REGISTRARS, "[pool.web2]\nephemeral = true\n")
    fleet.run_operator_command("node", "publish")
    fleet.stop_agents("infra-3" if IS_CONTROL else "infra-2")
    result = fleet.leave_pool("web-1", check=False)
    return result.returncode == 0, f"`node leave` exited with {result.returncode}: {get_last_line(result.output)}"


run_reproduction(reproduce)
