"""2306. With 2 of 3 registrars upgraded, `node reconcile` is refused whenever the old registrar answers first.

In the control, all three are upgraded.
"""

# needs: previous-binary
# varies: race

import os

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction, write_log

ATTEMPT_COUNT = 20


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\n", binary=os.environ["INSITU_PREVIOUS_BINARY"])
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["service started"])
    fleet.start_pool_agents("web-1")
    for name in REGISTRARS if IS_CONTROL else ["infra-1", "infra-3"]:
        fleet.stop_agents(name)
        fleet.start_agents(name)
    assert fleet.wait_for_complete_result()
    # Each list replaces one machine that has never joined with another.
    results = [fleet.reconcile_pool(["web-1", f"new-{index}"], check=False) for index in range(ATTEMPT_COUNT)]
    errors = [get_last_line(result.output) for result in results if result.returncode]
    return not errors, f"{len(errors)} of {ATTEMPT_COUNT} commands failed: {sorted(set(errors))}"


run_reproduction(reproduce)
