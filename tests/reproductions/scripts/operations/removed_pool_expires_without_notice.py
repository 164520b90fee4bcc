"""1599. After a pool is renamed to withdraw its tokens, its running members must renew their certificates, or results
must warn of the expiry.

The control adds the new pool and keeps the old one.
"""

# seconds: 20
# varies: race

import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction

SETTINGS = 'ephemeral = true\ncertificate_lifetime = "20s"\n'


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, f"[pool.web]\n{SETTINGS}")
    fleet.create_token("web")
    fleet.start_pool_agents("web-1")
    fleet.initialize(REGISTRARS, REGISTRARS, f"[pool.web2]\n{SETTINGS}" + f"[pool.web]\n{SETTINGS}" * IS_CONTROL)
    fleet.run_operator_command("node", "publish")
    deadline, warning_count, query_count = time.time() + 30, 0, 0
    while time.time() < deadline and (result := fleet.search("--stall-timeout", "5s")).status == "complete":
        warning_count += "expires" in str(result.summary["notices"])
        query_count += 1
        time.sleep(0.5)
    return (
        result.status == "complete" or warning_count > 0,
        f"{warning_count} of {query_count} results warned; then {result.describe()}",
    )


run_reproduction(reproduce)
