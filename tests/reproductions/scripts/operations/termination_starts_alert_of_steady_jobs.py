"""2646. An absence alert starts after a termination, if all jobs outlast `lookback` by less than `settle`.

Each job takes 7 s, with a `lookback` of 1 s and a `settle` of 8 s. With the defaults, that is a job of 60 to 90 s. Many
evaluations see such jobs before the machine that enqueues them is terminated. The control terminates no machine.
"""

# seconds: 45

import time

from alert_support import (
    deploy_pool,
    fetch_alert_state,
    start_alert,
    terminate_machine,
    wait_for_evaluation,
)
from fleet_support import IS_CONTROL, run_reproduction, wait_until, write_log

JOB_SECONDS, SETTLE_SECONDS, JOBS_PER_SECOND = 7, 8, 5


def write_jobs(fleet, start_time, end_time):
    """Logs the jobs that are enqueued between the two times."""
    for index in range(int(start_time * JOBS_PER_SECOND), int(end_time * JOBS_PER_SECOND)):
        for machine, message, delay in [("web-1", "enqueued", 0), ("infra-1", "finished", JOB_SECONDS)]:
            event = {"msg": message, "trace_id": f"{index:016x}" * 2}
            write_log(fleet.get_log_path(machine), [event], index / JOBS_PER_SECOND + delay)


def reproduce(fleet):
    deploy_pool(fleet, "web-1")
    start_time = time.time()
    write_jobs(fleet, start_time - 100, start_time)
    body = f"traces = '{{finished}} and not {{enqueued}}'\nsince = '20s'\nlookback = '1s'\nsettle = '{SETTLE_SECONDS}s'"
    start_alert(fleet, body, "count > 5")
    state = wait_for_evaluation(fleet)
    assert state["count"] == 0 and not state["problem"], state
    write_jobs(fleet, start_time, time.time())
    if not IS_CONTROL:
        terminate_machine(fleet, "web-1")
    wait_until(lambda: fetch_alert_state(fleet)["firing"], JOB_SECONDS + SETTLE_SECONDS + 5)
    state = wait_for_evaluation(fleet)
    return not state["firing"], f"count {state['count']} for a true 0, firing {state['firing']}: {state['problem']}"


run_reproduction(reproduce)
