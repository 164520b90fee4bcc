"""2153. A `<` alert by `node` fires for a day for each machine that an autoscaler has terminated in order.

The control terminates no machine.
"""

# seconds: 15

import time

from alert_support import deploy_pool, start_alert, start_writer, terminate_machine, wait_for_evaluation
from fleet_support import IS_CONTROL, run_reproduction, write_log


def reproduce(fleet):
    machines = ["web-1", "web-2"]
    deploy_pool(fleet, *machines)
    start_alert(fleet, "search = 'heartbeat'\nby = ['node']\nsince = '5s'", "count < 1")

    def write_heartbeats(_):
        for machine in machines:
            write_log(fleet.get_log_path(machine), ["heartbeat"], time.time())

    start_writer(fleet, write_heartbeats)
    for index in range(5):
        state = wait_for_evaluation(fleet)
        if index == 0 and not IS_CONTROL:
            terminate_machine(fleet, machines.pop())
    return not state["firing"], f"firing {state['firing']}, problem {state['problem']}"


run_reproduction(reproduce)
