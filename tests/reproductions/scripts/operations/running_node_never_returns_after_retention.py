"""1595. A member that `node reconcile` has terminated while it was suspended must return by itself, also after
`retention`.

The control has the default `retention`.
"""

# seconds: 75
# stall timeout: default

import signal
import time

from fleet_support import IS_CONTROL, REGISTRARS, format_time, run_reproduction, wait_until, write_log


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n" + 'retention = "2s"\n' * (not IS_CONTROL))
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["service started"])
    fleet.start_pool_agents("web-1", "web-2")
    fleet.signal_agents("web-1", signal_number=signal.SIGSTOP)
    fleet.reconcile_pool(["web-2"])
    time.sleep(3)
    fleet.start_pool_agents("web-3")
    fleet.signal_agents("web-1", signal_number=signal.SIGCONT)
    start_time = time.time()
    write_log(fleet.get_log_path("web-1"), ["payment failed"] * 5, start_time + 0.1)

    def search():
        return fleet.run_query("search", "failed", "--since", format_time(start_time))

    has_returned = wait_until(lambda: len(search().texts) == 5, 65, 1)
    return (
        has_returned,
        (
            f"{len(search().texts)} of its 5 new lines after {time.time() - start_time:.0f} s, its agent runs: "
            f"{fleet.agents['web-1'].poll() is None}; {search().describe()}"
        ),
    )


run_reproduction(reproduce)
