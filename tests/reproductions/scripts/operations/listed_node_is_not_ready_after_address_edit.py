"""2307. A node's address changes from its IP address to its host name by `init` and `node publish`.

Every complete result lists it, but `/ready` is 503, also after a restart. The control changes no address.
"""

import time

from fleet_support import IS_CONTROL, REGISTRARS, get_http_status, run_reproduction


def reproduce(fleet):
    nodes, metrics_address = [*REGISTRARS, "payment-1"], fleet.get_address("metrics")
    settings = {"payment-1": f'metrics_listen = "{metrics_address}"'}
    fleet.addresses["payment-1"] = f"127.0.0.1:{fleet.port}"
    fleet.deploy(nodes, REGISTRARS, settings=settings)
    if not IS_CONTROL:
        fleet.addresses["payment-1"] = f"localhost:{fleet.port}"
    fleet.initialize(nodes, REGISTRARS, settings=settings)
    fleet.run_operator_command("node", "publish")
    time.sleep(2)
    assert fleet.wait_for_complete_result()
    readiness = get_http_status(metrics_address, "/ready")
    return readiness == 200, f"/ready is {readiness}: {fleet.search().describe()}"


run_reproduction(reproduce)
