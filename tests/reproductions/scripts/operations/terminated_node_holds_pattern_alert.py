"""2142. A terminated node holds a pattern's alert after its time has left the window, which hides a later incident.

The alert of `web` must end, and that of `payment` must start. The control terminates no machine.
"""

# seconds: 20

import itertools
import time

from alert_support import deploy_pool, start_alert, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction

WINDOW_SECONDS = 6


def list_services(state):
    return [alert["group"]["first_error.service"] for alert in state["firing"]]


def evaluate_incident(fleet, machine, first_index, count, **fields):
    """Writes `count` failed traces, and returns the state of an evaluation whose window has exactly those."""
    for attempt in itertools.count():
        start_time = time.time()
        write_traces(fleet, machine, first_index + attempt * 10_000, count, level="error", **fields)
        state = wait_for_evaluation(fleet)
        if time.time() - start_time < WINDOW_SECONDS - 0.5:
            return state
        time.sleep(WINDOW_SECONDS + 2)


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    body = f"traces = '{{level:error}}'\nby = ['first_error.service']\nsince = '{WINDOW_SECONDS}s'\nlookback = '1s'"
    start_alert(fleet, body, "count > 5")
    state = evaluate_incident(fleet, "web-1", 0, 100, service="web", msg="out of memory")
    assert list_services(state) == ["web"], "the first alert does not fire"
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)
    state = evaluate_incident(fleet, "infra-2", 1000, 80, service="payment", msg="declined")
    assert state["count"] == 80, state
    return list_services(state) == ["payment"], f"firing {state['firing']}, expected payment: {state['problem']}"


run_reproduction(reproduce)
