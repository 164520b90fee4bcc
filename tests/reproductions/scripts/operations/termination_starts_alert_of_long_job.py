"""2261. An absence alert starts after the only node with the negated step is terminated, if jobs outlast `lookback`.

The control terminates no machine. With `--earlier-jobs`, the rule sees long jobs finish before the termination.
"""

# seconds: 35
# varies: race

import sys
import time

from alert_support import deploy_pool, start_alert, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    write_traces(fleet, "web-1", 0, 200, msg="enqueued")
    body = "traces = '{finished} and not {enqueued}'\nsince = '10s'\nlookback = '1s'\nsettle = '1s'"
    start_alert(fleet, body, "count > 5")
    time.sleep(15)
    if "--earlier-jobs" in sys.argv:
        for index in range(2):
            write_traces(fleet, "infra-1", 100 + index, 1, msg="finished")
            wait_for_evaluation(fleet)
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)
    # Some of these are in the window of each later evaluation, also on a loaded machine.
    for index in range(2):
        write_traces(fleet, "infra-1", 10 * index, 10, msg="finished")
        state = wait_for_evaluation(fleet)
    return not state["firing"], f"count {state['count']} for a true 0, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
