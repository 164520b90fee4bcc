"""2143. For `margin` after any machine is terminated, an absence alert counts 0, also requests that began later.

The control terminates no machine.
"""

# seconds: 15

import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)
    start_writer(
        fleet, lambda index: write_traces(fleet, "infra-1", 10 * index, 10, service="checkout", msg="enqueued")
    )
    pattern = "{service:checkout enqueued} and not {service:shipping shipped}"
    start_alert(fleet, f"traces = '{pattern}'\nsince = '6s'\nlookback = '1s'\nsettle = '1s'", "count > 5")
    time.sleep(1)
    state = wait_for_evaluation(fleet)
    return bool(state["firing"]), f"count {state['count']} of at least 10, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
