"""2679. One machine joins a fleet of 64 while a node is down. That changes the grid, and the node, restored from a disk
snapshot, no longer asks the peers that keep its list of files. Its lost lines have no gap, and an absence is `certain`.

The agent starts with the grid of its snapshot, so a keeper sometimes answers first. In the control, no machine joins.
"""

# seconds: 80
# varies: race

import shutil
import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until, write_log

TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736"
NODES = REGISTRARS + [f"shop-{number}" for number in range(61)]
# None of its three keepers shares its group or its layer in the grid of 65 nodes.
RESTORED_NODE = "shop-21"
# Peers get a node's list of files every 30 s, and an absence settles after 30 s.
LIST_RENEWAL_SECONDS = 45


def reproduce(fleet):
    fleet.deploy(NODES, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    fleet.stop_agents(RESTORED_NODE)
    directories = [f"{fleet.root}/{name}/{RESTORED_NODE}" for name in ["state", "logs"]]
    for directory in directories:
        shutil.copytree(directory, f"{directory}-snapshot")
    fleet.start_agents(RESTORED_NODE)
    write_log(fleet.get_log_path("shop-0"), [{"msg": "ordered", "trace_id": TRACE_ID}], time.time() - 1)
    write_log(fleet.get_log_path(RESTORED_NODE), [{"msg": "paid", "trace_id": TRACE_ID}], time.time())
    assert wait_until(lambda: fleet.search().count_lines("paid") == 1, 10)
    time.sleep(LIST_RENEWAL_SECONDS)
    fleet.stop_agents(RESTORED_NODE, signal_number=9)
    if not IS_CONTROL:
        write_log(fleet.get_log_path("web-1"), ["service started"])
        fleet.start_pool_agents("web-1")
    time.sleep(10)
    for directory in directories:
        shutil.rmtree(directory)
        shutil.copytree(f"{directory}-snapshot", directory)
    fleet.start_agents(RESTORED_NODE)
    time.sleep(5)
    assert fleet.wait_for_complete_result(), fleet.search().describe()
    result = fleet.run_query("traces", "{ordered} and not {paid}", "--stall-timeout", "10s")
    assert result.status == "complete", result.describe()
    certain_count = result.summary["count"]["certain"]
    reasons = sorted({gap["reason"] for gap in result.nodes[RESTORED_NODE]["gaps"]})
    return certain_count == 0, f"{certain_count} certain absences, expected 0; the gaps of {RESTORED_NODE}: {reasons}"


run_reproduction(reproduce)
