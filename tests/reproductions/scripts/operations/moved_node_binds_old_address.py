"""1597. A fixed node that gets another port must be searched once it has restarted with its new files and printed
`ready`.

The control does the same in a fleet without registrars.
"""

# seconds: 35

import json
import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until


def reproduce(fleet):
    nodes, registrars = [*REGISTRARS, "payment-1"], [] if IS_CONTROL else REGISTRARS
    fleet.deploy(nodes, registrars)
    # The agent stores the first roster meanwhile.
    time.sleep(3)
    fleet.stop_agents("payment-1")
    fleet.addresses["payment-1"] = fleet.addresses["payment-1"].replace(f":{fleet.port}", f":{fleet.port + 1}")
    fleet.initialize(nodes, registrars)
    fleet.install_node("payment-1")
    fleet.start_agents("payment-1")
    time.sleep(8)

    def search():
        return fleet.search("--coordinator", "infra-2")

    is_complete = wait_until(lambda: search().status == "complete", 20)
    records = [
        json.loads(line) for line in fleet.read_diagnostics("payment-1").splitlines() if "the agent is ready" in line
    ]
    return (
        is_complete,
        (
            f"the node's address is {fleet.addresses['payment-1']}, and it listens on "
            f"{records[-1].get('address') or records[-1]}: {search().describe()}"
        ),
    )


run_reproduction(reproduce)
