"""2848. A pool's machine crashes, `node reconcile` terminates it, and it is restored from an older disk snapshot. While
it boots, the next `node reconcile` lists it as expected. Its peers then take it for another machine and drop its list
of files, so its return erases the gap, and an absence that the lost lines refute is `certain`.

In the control, no `node reconcile` runs while the machine boots.
"""

# seconds: 60

import shutil
import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until, write_log

TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736"
# Peers get a node's list of files within 30 s, and an absence settles after 30 s.
LIST_RENEWAL_SECONDS = 40


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\nephemeral = true\n")
    fleet.create_token("web")
    for machine in ["web-1", "web-2"]:
        write_log(fleet.get_log_path(machine), [f"{machine} started"], time.time() - 1200)
    fleet.start_pool_agents("web-1", "web-2")
    assert fleet.search().count_lines("started") == 2
    fleet.stop_agents("web-1")
    directories = [f"{fleet.root}/{name}/web-1" for name in ["state", "logs"]]
    for directory in directories:
        shutil.copytree(directory, f"{directory}-snapshot")
    fleet.start_pool_agents("web-1")
    write_log(fleet.get_log_path("web-2"), [{"msg": "ordered", "trace_id": TRACE_ID}], time.time() - 1)
    write_log(fleet.get_log_path("web-1"), [{"msg": "paid", "trace_id": TRACE_ID}], time.time())
    assert wait_until(lambda: fleet.search().count_lines("paid") == 1, 10)
    time.sleep(LIST_RENEWAL_SECONDS)
    fleet.stop_agents("web-1", signal_number=9)
    fleet.reconcile_pool(["web-2"])
    for directory in directories:
        shutil.rmtree(directory)
        shutil.copytree(f"{directory}-snapshot", directory)
    if not IS_CONTROL:
        fleet.reconcile_pool(["web-1", "web-2"])
    fleet.start_pool_agents("web-1")
    time.sleep(5)
    result = fleet.run_query("traces", "{ordered} and not {paid}")
    assert result.status == "complete", result.describe()
    certain_count = result.summary["count"]["certain"]
    return certain_count == 0, f"{certain_count} certain absences, expected 0: {result.describe()}"


run_reproduction(reproduce)
