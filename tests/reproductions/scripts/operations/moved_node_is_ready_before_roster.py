"""1583. In a fleet with registrars, queries must read a moved node's new machine from the moment that it prints
`ready`.

The control moves the node in a fleet without registrars.
"""

# varies: race

import time

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, write_log


def reproduce(fleet):
    moved_nodes = ["payment-1", "payment-2", "payment-3"]
    nodes, registrars, machines = REGISTRARS + moved_nodes, [] if IS_CONTROL else REGISTRARS, {}
    fleet.deploy(nodes, registrars)
    # A race sometimes flags the new machine as a clone, which hides the bug. So up to three nodes move.
    for name in moved_nodes:
        machine = machines[name] = f"new-{name}"
        fleet.initialize(nodes, registrars, machines=machines)
        fleet.install_node(name, machine)
        write_log(fleet.get_log_path(machine), ["written on the new machine"] * 5)
        fleet.start_agents(machine)
        ready_time, wrong_results = time.time(), []
        while time.time() < ready_time + 4:
            delay, result = (
                time.time() - ready_time,
                fleet.run_query("search", f"node:{name}", "--since", "1h", "--coordinator", "infra-2"),
            )
            if result.status == "complete" and result.count_lines("new machine") != 5:
                wrong_results.append((delay, result))
            time.sleep(0.02)
        if wrong_results:
            delay, result = wrong_results[-1]
            return False, (
                f"{len(wrong_results)} complete results, the last {delay:.1f} s after `ready`, had "
                f"{result.count_lines('new machine')} "
                f"of the new machine's 5 lines and {result.count_lines(f'of {name}')} of the old one's: "
                f"{result.describe()}"
            )
        assert result.count_lines("new machine") == 5, result.describe()
        fleet.stop_agents(name)
    return True, f"in 3 moves, no complete result lacked the new machine; last: {result.describe()}"


run_reproduction(reproduce)
