"""1811. After one late ping, a relay names a node `stalled` that the coordinator and all other nodes reach.

In a fleet of 72, the links from one relay to three of its nodes have a round trip of 120 ms for 16 s, and then lose all
packets. In the control, they lose all packets without having been slow.
"""

# needs: root, tun
# seconds: 30
# stall timeout: default
# varies: race

import time

from network_fleet import DROP, README_QUERY, Fleet, describe_summary, list_failed_nodes, run_reproduction


def reproduce(is_control):
    names = [f"worker-{index}" for index in range(72)]
    # The grid is 8 wide, so node 1 relays for nodes 9, 17 and 25.
    names[9], names[16] = "payment-0", "checkout-0"
    relay, nodes = names[1], names[9:26:8]
    with Fleet(names) as fleet:
        for name, message, level in (
            [(name, "started", "info") for name in names]
            + [("payment-0", "retrying", "warn")] * 2
            + [("checkout-0", "failed", "error")]
        ):
            fleet.log_event(name, message, 1, level=level)
        fleet.start_agents()
        fleet.set_coordinators(names[:1])
        # A late ping of the start counts for a minute.
        time.sleep(65 if is_control else 5)
        if not is_control:
            fleet.set_links([relay], nodes, delay=0.06)
            time.sleep(16)
        fleet.set_links([relay], nodes, delay=0, action=DROP)
        summary = fleet.run_query("traces", README_QUERY, "--since", "1h", "--revisions")[-1]
        return (
            not list_failed_nodes(summary),
            "a complete result, since the coordinator reaches every node",
            describe_summary(summary),
        )


run_reproduction(reproduce)
