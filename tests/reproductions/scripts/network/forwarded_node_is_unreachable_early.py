"""1810. A node behind a forwarder is `unreachable` when its packets are lost, long before `--stall-timeout 30s`.

The link from the coordinator to payment is down, so payment is reached through a peer. All its packets are then lost
for 16 s, and nothing refuses or resets a connection. In the control, the link from the coordinator works before and
after that time.
"""

# needs: root, tun
# seconds: 20
# stall timeout: default
# varies: race

import threading

from network_fleet import DROP, FORWARD, README_QUERY, Fleet, describe_summary, list_failed_nodes, run_reproduction


def reproduce(is_control):
    with Fleet(["gateway-0", "checkout-0", "payment-0"]) as fleet:
        for name, message, level in [("payment-0", "retrying", "warn")] * 2 + [("checkout-0", "failed", "error")]:
            fleet.log_event(name, message, 1, level=level)
        fleet.set_links(["gateway-0"], ["payment-0"], action=FORWARD if is_control else DROP)
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        fleet.run_complete_query("traces", README_QUERY, "--since", "1h")
        others = ["checkout-0"] + ["gateway-0"] * is_control
        fleet.set_links(others, ["payment-0"], action=DROP)
        timer = threading.Timer(16, fleet.set_links, (others, ["payment-0"]), {"action": FORWARD})
        timer.start()
        summary = fleet.run_query("traces", README_QUERY, "--since", "1h", "--stall-timeout", "30s", "--revisions")[-1]
        timer.cancel()
        return (
            not list_failed_nodes(summary),
            "a complete result after the 16 s",
            f"after {summary['stats']['elapsed_ms'] / 1000:.1f} s {describe_summary(summary)}",
        )


run_reproduction(reproduce)
