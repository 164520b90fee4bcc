"""2261. An absence alert starts after the only node with the negated step is terminated, if jobs outlast `lookback`.

The control terminates no machine.
"""

# seconds: 15

import time

from alert_support import deploy_pool, start_alert, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    write_traces(fleet, "web-1", 0, 10, msg="enqueued")
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)
    write_traces(fleet, "infra-1", 0, 10, msg="finished")
    body = "traces = '{finished} and not {enqueued}'\nsince = '10m'\nlookback = '1s'\nsettle = '1s'"
    start_alert(fleet, body, "count > 5")
    time.sleep(1)
    state = wait_for_evaluation(fleet)
    return not state["firing"], f"count {state['count']} for a true 0, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
