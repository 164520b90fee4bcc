"""1606. A `missing` node has no data in the result. A pool's node reboots with `node leave` during an export, whose
coordinator then restarts.

In the control the node stays down, without `node leave`.
"""

# varies: race

import random
import signal
import subprocess
import time

from fleet_support import IS_CONTROL, REGISTRARS, QueryResult, run_reproduction, write_log


def reproduce(fleet):
    fleet.deploy([*REGISTRARS, "gateway-1"], REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    start_time = time.time() - 600
    for name in ["web-1", "web-2"]:
        write_log(
            fleet.get_log_path(name), [f"event of {name} {random.getrandbits(400):x}" for _ in range(40000)], start_time
        )
    fleet.start_pool_agents("web-1", "web-2")
    command = fleet.build_query_command(
        "search", "event", "--since", "1h", "--limit", "all", "--coordinator", "gateway-1"
    )
    export = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    fleet.processes.append(export)
    first_records = "".join(export.stdout.readline() for _ in range(100))
    fleet.stop_agents("gateway-1", signal_number=signal.SIGKILL)
    if not IS_CONTROL:
        fleet.leave_pool("web-1")
    fleet.stop_agents("web-1")
    if not IS_CONTROL:
        fleet.start_pool_agents("web-1")
    fleet.start_agents("gateway-1")
    output = first_records + export.stdout.read()
    result = QueryResult(export.wait(), output, "")
    line_count = result.count_lines("event of web-1")
    return result.nodes["web-1"][
        "status"
    ] != "missing" or line_count == 0, f"the result has {line_count} of 40000 lines of web-1: {result.describe()}"


run_reproduction(reproduce)
