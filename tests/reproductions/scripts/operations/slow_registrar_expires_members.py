"""2676. The first registrar's clock is slow by more than `certificate_lifetime`, as after a boot without a time source.
Members replace their valid certificates with expired ones, and stay `missing` after that clock is corrected.

In the control, the last registrar has the slow clock.
"""

# seconds: 50

import time
from pathlib import Path

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction

LIFETIME_SECONDS = 24


def reproduce(fleet):
    fleet.deploy(
        REGISTRARS, REGISTRARS, f'[pool.web]\nephemeral = true\ncertificate_lifetime = "{LIFETIME_SECONDS}s"\n'
    )
    fleet.create_token("web")
    fleet.start_pool_agents("web-1", "web-2")
    registrar = REGISTRARS[-1 if IS_CONTROL else 0]
    config_path = Path(f"{fleet.root}/etc/{registrar}/agent.toml")
    config = config_path.read_text()
    for setting, duration in [('simulated_clock_offset = "-1h"\n', LIFETIME_SECONDS * 0.7), ("", LIFETIME_SECONDS / 2)]:
        fleet.stop_agents(registrar)
        config_path.write_text(setting + config)
        fleet.start_agents(registrar)
        time.sleep(duration)
    return fleet.wait_for_complete_result(15), fleet.search().describe()


run_reproduction(reproduce)
