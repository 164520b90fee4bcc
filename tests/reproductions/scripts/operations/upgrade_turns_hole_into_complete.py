"""1603. A log that is deleted between two others makes its node `partial`, also if that happens while the agent
restarts for the upgrade.

The control runs 0.4.0 before the restart too.
"""

# needs: old-binary

import os
import time

from fleet_support import BINARY, IS_CONTROL, OLD_BINARY, run_reproduction, write_log


def reproduce(fleet):
    for index in [3, 2, 1]:
        path, start_time = fleet.get_log_path("node-1", f"app.log.{index}"), time.time() - 600 * index
        write_log(path, [f"payment done {index}"] * 3, start_time)
        os.utime(path, (start_time + 1, start_time + 1))
    fleet.deploy(["node-1", "node-2"], binary=BINARY if IS_CONTROL else OLD_BINARY)
    time.sleep(3)
    fleet.stop_agents("node-1", "node-2")
    os.remove(fleet.get_log_path("node-1", "app.log.2"))
    fleet.start_agents("node-1", "node-2")
    result = fleet.run_query("search", "payment", "--since", "1h")
    return (
        result.nodes["node-1"]["status"] == "partial",
        f"{len(result.texts)} of 9 lines, count.exact {result.summary['count']['exact']}: {result.describe()}",
    )


run_reproduction(reproduce)
