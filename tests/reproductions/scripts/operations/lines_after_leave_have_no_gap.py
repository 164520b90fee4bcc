"""1582. A machine runs `node leave` from its termination hook, and its service goes on logging while it drains.

A result must have those lines, or a gap for their time. The control runs no `node leave`.
"""

import time

from fleet_support import IS_CONTROL, REGISTRARS, format_time, get_http_status, run_reproduction, write_log


def reproduce(fleet):
    metrics_address = fleet.get_address("metrics")
    fleet.deploy(REGISTRARS, REGISTRARS, f'[pool.web]\nephemeral = true\nmetrics_listen = "{metrics_address}"\n')
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["service started"])
    fleet.start_pool_agents("web-1")
    if not IS_CONTROL:
        fleet.leave_pool("web-1")
    time.sleep(3)
    start_time = time.time()
    write_log(fleet.get_log_path("web-1"), ["request aborted by shutdown"] * 5, start_time + 0.1)
    time.sleep(2)
    result = fleet.run_query("search", "aborted", "--since", format_time(start_time))
    readiness = get_http_status(metrics_address, "/ready")
    is_correct = len(result.texts) == 5 or result.status != "complete" or "web-1" in result.nodes
    return (
        is_correct,
        (
            f"{len(result.texts)} of 5 lines, while the agent runs with /ready {readiness} and /health "
            f"{get_http_status(metrics_address, '/health')}: {result.describe()}"
        ),
    )


run_reproduction(reproduce)
