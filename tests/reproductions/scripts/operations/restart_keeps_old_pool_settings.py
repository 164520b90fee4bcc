"""1581. A pool's published settings must apply at a node's next start, also while one of three registrars is silent.

The operator adds a source, and puts another in an access group, while the node is down. The control pauses no
registrar.
"""

# seconds: 15
# stall timeout: default
# varies: race

import signal
import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log

OLD_POOLS = '[pool.web]\nephemeral = true\nsource = [{ paths = ["app.log"] }, { paths = ["cards.log"] }]\n'
NEW_POOLS = (
    '[pool.web]\nephemeral = true\nsource = [{ paths = ["app.log"] }, { paths = ["cards.log"], group = "payments" '
    '}, { paths = ["worker.log"] }]\n'
)


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, OLD_POOLS)
    fleet.create_token("web")
    for name in ["app", "cards", "worker"]:
        write_log(fleet.get_log_path("web-1", f"{name}.log"), [f"{name} event {index}" for index in range(4)])
    fleet.start_pool_agents("web-1")
    fleet.leave_pool("web-1")
    fleet.stop_agents("web-1")
    fleet.initialize(REGISTRARS, REGISTRARS, NEW_POOLS)
    fleet.run_operator_command("node", "publish")
    fleet.add_user("bob", "--groups", "default")
    if not IS_CONTROL:
        fleet.signal_agents("infra-1", signal_number=signal.SIGSTOP)
    fleet.start_pool_agents("web-1")
    fleet.signal_agents("infra-1", signal_number=signal.SIGCONT)
    time.sleep(10)
    assert fleet.wait_for_complete_result()
    result, limited_result = fleet.search(), fleet.search(user="bob")
    worker_count, leaked_count = result.count_lines("worker event"), limited_result.count_lines("cards event")
    return leaked_count == 0 and (worker_count == 4 or result.status != "complete"), (
        f"a user without the group reads {leaked_count} of its 4 lines; the new source gives {worker_count} of "
        f"4 lines: {result.describe()}"
    )


run_reproduction(reproduce)
