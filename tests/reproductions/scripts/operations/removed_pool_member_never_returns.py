"""2849. A member of a removed pool is paused while one list of `node reconcile` lacks it. It is terminated, and should
return by itself. But its record has no retention, and expires once the oldest record is older than any pool's
`retention` (2 s here). So it is refused for good, and `complete` results lack its new lines without a notice.

In the control, the pool stays.
"""

# seconds: 60

import signal
import time

from fleet_support import IS_CONTROL, REGISTRARS, format_time, get_last_line, run_reproduction, wait_until, write_log

OLD_POOL, NEW_POOL = "[pool.web]\nephemeral = true\n", '[pool.web2]\nephemeral = true\nretention = "2s"\n'


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, OLD_POOL)
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["started"])
    fleet.start_pool_agents("web-1", "web-2")
    fleet.initialize(REGISTRARS, REGISTRARS, NEW_POOL + OLD_POOL * IS_CONTROL)
    fleet.run_operator_command("node", "publish")
    fleet.signal_agents("web-1", signal_number=signal.SIGSTOP)
    output = fleet.reconcile_pool(["web-2"], check=False).output
    time.sleep(3)
    fleet.signal_agents("web-1", signal_number=signal.SIGCONT)
    time.sleep(2)
    since = format_time(time.time())
    write_log(fleet.get_log_path("web-1"), ["new line"], time.time())

    def search_new_line():
        return fleet.run_query("search", "*", "--since", since)

    has_returned = wait_until(lambda: search_new_line().count_lines("new line") == 1, 45, period=1)
    diagnostics = get_last_line(fleet.read_diagnostics("web-1"))
    return has_returned, f"{get_last_line(output)}; {diagnostics}; {search_new_line().describe()}"


run_reproduction(reproduce)
