"""1808. A cause of known issue 1421: nodes that are not its peers never forget that a node has stalled once.

In a fleet of 72, a node stalls in one query, recovers, and answers pings and queries for 65 s. It then pauses for 450
ms during a query on another coordinator. The control has no first stall.
"""

# needs: root, tun
# seconds: 90
# stall timeout: default
# varies: race

import threading
import time

from network_fleet import README_QUERY, Fleet, list_failed_nodes, run_reproduction


def reproduce(is_control):
    names = [f"worker-{index}" for index in range(72)]
    # The grid is 8 wide. Node 9 is no peer of nodes 0 and 2 to 7.
    names[9], names[16] = "payment-0", "checkout-0"
    with Fleet(names) as fleet:

        def run_query(coordinator):
            fleet.set_coordinators([coordinator])
            return fleet.run_query("traces", README_QUERY, "--since", "1h", "--revisions")[-1]

        for name, message, level in [("payment-0", "retrying", "warn")] * 2 + [("checkout-0", "failed", "error")]:
            fleet.log_event(name, message, 1, level=level)
        fleet.start_agents()
        time.sleep(5)
        if not is_control:
            fleet.pause_agent("payment-0")
            if "payment-0" not in list_failed_nodes(run_query(names[0])):
                raise RuntimeError("payment-0 has not stalled")
            fleet.resume_agent("payment-0")
        for _ in range(13):
            time.sleep(5)
            run_query(names[0])
        failures = []
        for coordinator in names[2:8]:
            fleet.pause_agent("payment-0")
            timer = threading.Timer(0.45, fleet.resume_agent, ["payment-0"])
            timer.start()
            summary = run_query(coordinator)
            timer.join()
            if "payment-0" in list_failed_nodes(summary):
                failures.append(
                    f"{list_failed_nodes(summary)['payment-0']} after {summary['stats']['elapsed_ms']:.0f} ms"
                )
            time.sleep(1)
        return (
            not failures,
            "payment-0 is awaited, since its pause is under 700 ms",
            f"payment-0 is named in {len(failures)} of 6 queries: {failures}",
        )


run_reproduction(reproduce)
