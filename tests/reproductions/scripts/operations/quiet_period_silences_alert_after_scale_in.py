"""2831. After a scale-in, `and not {status:200}` is silent for `margin`, if an earlier window had no good checkout.

Other requests have the negated step, and no checkout has it, so the rule takes them for waiting jobs. The failed
checkouts begin 10 s after the termination, on another machine. In the control, checkouts succeed before it.
With `--access-log` they succeed too, but each has both steps in its one line.
"""

# seconds: 25

import sys
import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    incident_starts = []

    def write_requests(index):
        write_traces(fleet, "infra-1", 100 * index, 10, route="home", status=200)
        if incident_starts:
            write_traces(fleet, "infra-1", 100 * index + 10, 10, route="checkout", status=500)
        elif IS_CONTROL:
            write_traces(fleet, "infra-1", 100 * index + 10, 1, route="checkout")
            time.sleep(0.01)
            write_traces(fleet, "infra-1", 100 * index + 10, 1, status=200)
        elif "--access-log" in sys.argv:
            write_traces(fleet, "infra-1", 100 * index + 10, 10, route="checkout", status=200)

    start_writer(fleet, write_requests)
    time.sleep(3)
    body = "traces = '{route:checkout} and not {status:200}'\nsince = '6s'\nlookback = '1s'\nsettle = '1s'"
    start_alert(fleet, body, "count > 5")
    state = wait_for_evaluation(fleet)
    assert state["count"] == 0 and not state["problem"], state
    terminate_machine(fleet, "web-1")
    time.sleep(10)
    incident_starts.append(time.time())
    time.sleep(4)
    state = wait_for_evaluation(fleet)
    return bool(state["firing"]), f"count {state['count']} of at least 50, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
