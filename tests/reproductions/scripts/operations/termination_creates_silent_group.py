"""2641. A scale-in makes a pattern's `<` alert fire for a day, for a group that never existed on all logs.

The pool's machines log the provider of each order, and a fixed node logs `placed`. The orders of the terminated machine
count under no provider. That group is remembered, since the other machine's new orders hide the decrease of `adyen`.
The control terminates no machine.
"""

# seconds: 35

import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation, write_traces
from fleet_support import IS_CONTROL, run_reproduction

WINDOW_SECONDS = 20


def write_orders(fleet, machine, first_index, count):
    write_traces(fleet, machine, first_index, count, service="payment", msg="charged", provider="adyen")
    write_traces(fleet, "infra-1", first_index, count, service="checkout", msg="placed")


def reproduce(fleet):
    deploy_pool(fleet, "web-1", "web-2")
    body = f"traces = '{{placed}}'\nby = ['provider']\nsince = '{WINDOW_SECONDS}s'\nlookback = '1s'"
    start_alert(fleet, body, "count < 5")
    start_time = time.time()
    write_orders(fleet, "web-1", 0, 10)
    write_orders(fleet, "web-2", 100, 10)
    state = wait_for_evaluation(fleet)
    assert state["count"] == 20 and not state["firing"] and not state["problem"], state
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    start_writer(fleet, lambda index: write_orders(fleet, "web-2", 200 + index, 1))
    wait_for_evaluation(fleet)
    assert time.time() - start_time < WINDOW_SECONDS, "the orders have left the window before the evaluation"
    time.sleep(WINDOW_SECONDS + 2)
    state = wait_for_evaluation(fleet)
    return not state["firing"], f"firing {state['firing']}, count {state['count']}, problem {state['problem']}"


run_reproduction(reproduce)
