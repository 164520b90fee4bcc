"""2261. An absence alert starts for jobs that a machine had enqueued, which was terminated before the rule's start.

The control terminates no machine.
"""

# seconds: 20

import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    write_traces(fleet, "web-1", 0, 5000, msg="enqueued")
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)
    start_writer(fleet, lambda index: write_traces(fleet, "infra-1", 10 * index, 10, msg="finished"))
    time.sleep(2)
    body = "traces = '{finished} and not {enqueued}'\nsince = '6s'\nlookback = '1s'\nsettle = '1s'"
    start_alert(fleet, body, "count > 5")
    state = wait_for_evaluation(fleet)
    return not state["firing"], f"count {state['count']} for a true 0, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
