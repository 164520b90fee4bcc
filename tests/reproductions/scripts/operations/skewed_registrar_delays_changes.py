"""2846. One registrar is paused, and the clocks of the other two differ by 3 s. Each ballot then waits 2 s for the
paused one's time, while senders hedge after 1.5 s, so the two preempt each other: joins and departures take long or
fail.

In the control, the clocks agree.
"""

# seconds: 45

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction

MACHINES = [f"web-{index}" for index in range(1, 7)]
CLOCK_TIMEOUT_SECONDS = 2


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.start_pool_agents(*MACHINES)
    if not IS_CONTROL:
        config_path = Path(f"{fleet.root}/etc/infra-2/agent.toml")
        fleet.stop_agents("infra-2")
        config_path.write_text('simulated_clock_offset = "3s"\n' + config_path.read_text())
        fleet.start_agents("infra-2")
    assert fleet.wait_for_complete_result()
    fleet.signal_agents("infra-3", signal_number=signal.SIGSTOP)

    def leave_pool(index):
        time.sleep(index)
        start = time.time()
        result = fleet.leave_pool(MACHINES[index], check=False)
        return round(time.time() - start, 1), result.returncode, get_last_line(result.stderr)

    with ThreadPoolExecutor(len(MACHINES)) as executor:
        departures = list(executor.map(leave_pool, range(len(MACHINES))))
    start = time.time()
    fleet.spawn_pool_agent("web-new")
    has_joined = fleet.wait_until_ready("web-new", 20)
    join_seconds = time.time() - start
    durations, exit_codes, _ = zip(*departures, strict=True)
    return (
        has_joined and not any(exit_codes) and min(durations) < CLOCK_TIMEOUT_SECONDS,
        f"`node leave` (seconds, exit code, error): {departures}; joined: {has_joined} after {join_seconds:.1f} s",
    )


run_reproduction(reproduce)
