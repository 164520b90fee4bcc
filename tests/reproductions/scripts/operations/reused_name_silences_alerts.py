"""2650. For 15 minutes after a new machine takes a terminated one's name, no absence alert starts (the rest of 2143).

The requests begin 10 s after the termination, on other machines. In the control, the new machine has another name.
"""

# seconds: 20

import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    terminate_machine(fleet, "web-1")
    fleet.spawn_pool_agent("new-machine", name="web-2" if IS_CONTROL else "web-1")
    fleet.require_ready("new-machine")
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
