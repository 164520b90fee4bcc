"""2142. A terminated node holds a pattern's alert after its time has left the window, which hides a later incident.

The alert of `web` must end, and that of `payment` must start. The control terminates no machine.
"""

# seconds: 20

import time

from alert_support import deploy_pool, start_alert, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def list_services(state):
    return [alert["group"]["first_error.service"] for alert in state["firing"]]


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    body = "traces = '{level:error}'\nby = ['first_error.service']\nsince = '6s'\nlookback = '1s'"
    start_alert(fleet, body, "count > 5")
    write_traces(fleet, "web-1", 0, 100, level="error", service="web", msg="out of memory")
    assert list_services(wait_for_evaluation(fleet)) == ["web"], "the first alert does not fire"
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)
    write_traces(fleet, "infra-2", 1000, 80, level="error", service="payment", msg="declined")
    state = wait_for_evaluation(fleet)
    assert state["count"] == 80, state
    return list_services(state) == ["payment"], f"firing {state['firing']}, expected payment: {state['problem']}"


run_reproduction(reproduce)
