"""1813. A cause of known issue 1421: a node that has missed a machine's replacement refuses the new one, and is itself
named `unauthorized`.

Four nodes are cut off. Meanwhile a pool's machine leaves, and a new one joins under its name and coordinates a query
with `--stall-timeout 30s`. The partition heals first for that machine, and 3 s later for all. In the control, the new
machine has a new name.
"""

# needs: root, tun
# seconds: 15
# stall timeout: default
# varies: race

import threading
import time

from network_fleet import DROP, FORWARD, README_QUERY, Fleet, list_failed_nodes, run_reproduction


def reproduce(is_control):
    registrars, payments = (
        [f"{service}-{index}" for index in range(count)] for service, count in (("infra", 3), ("payment", 4))
    )
    with Fleet(
        registrars + payments, registrars=registrars, client_hosts=("old-machine", "new-machine", "client")
    ) as fleet:
        for name in fleet.node_names:
            fleet.log_event(name, "retrying", 1)
        fleet.start_agents()
        fleet.set_coordinators(registrars)
        fleet.start_pool_agent("old-machine", "web-1")
        time.sleep(2)
        fleet.set_links(payments, fleet.hosts, action=DROP)
        fleet.leave_pool("old-machine")
        coordinator = "web-2" if is_control else "web-1"
        fleet.start_pool_agent("new-machine", coordinator)
        # This gives the client the new roster.
        fleet.run_query("status")
        time.sleep(3)
        fleet.set_links(payments, ["new-machine"], action=FORWARD)
        threading.Timer(3, fleet.set_links, (payments, fleet.hosts), {"action": FORWARD}).start()
        summary = fleet.run_query(
            "traces",
            README_QUERY,
            "--since",
            "1h",
            "--stall-timeout",
            "30s",
            "--revisions",
            "--coordinator",
            coordinator,
        )[-1]
        failed = {name: reason for name, reason in list_failed_nodes(summary).items() if name in payments}
        return (
            not failed,
            "the four nodes are covered once the partition heals",
            f"status={summary['status']} after {summary['stats']['elapsed_ms']:.0f} ms, with {failed}",
        )


run_reproduction(reproduce)
