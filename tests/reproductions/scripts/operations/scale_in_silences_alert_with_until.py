"""2657. After a scale-in, an absence rule with `until` counts 0 for `margin`, although its negated step follows.

The rule asks for orders that are not shipped after 6 s. Others are shipped after 4 s, which is taken for a negated
step that precedes its match. All orders begin 10 s after the termination. The control terminates no machine.
"""

# seconds: 35

import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    time.sleep(10)

    def write_orders(index):
        write_traces(fleet, "infra-1", 10 * index, 10, msg="enqueued")
        if index >= 8:
            write_traces(fleet, "infra-2", 10 * (index - 8), 5, msg="shipped")

    start_writer(fleet, write_orders)
    time.sleep(12)
    body = "traces = '{enqueued} and not {shipped}'\nsince = '12s'\nuntil = '6s'\nlookback = '1s'\nsettle = '1s'"
    start_alert(fleet, body, "count > 5")
    state = wait_for_evaluation(fleet)
    return bool(state["firing"]), f"count {state['count']} of about 60, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
