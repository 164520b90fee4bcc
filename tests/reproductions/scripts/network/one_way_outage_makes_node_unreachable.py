"""1809. A node whose outgoing packets are lost for 15 s frees the query and then refuses it, so `--stall-timeout 30s`
names it `unreachable`.

That happens to 4 of 72 nodes. Nothing refuses or resets a connection, and no agent restarts. The control loses the
packets of both directions.
"""

# needs: root, tun
# seconds: 30
# stall timeout: default
# varies: race

import threading
import time

from network_fleet import DROP, FORWARD, README_QUERY, Fleet, describe_summary, list_failed_nodes, run_reproduction


def reproduce(is_control):
    names = [f"worker-{index}" for index in range(72)]
    names[9], names[16] = "payment-0", "checkout-0"
    with Fleet(names) as fleet:
        for name, message, level in (
            [(name, "started", "info") for name in names]
            + [("payment-0", "retrying", "warn")] * 2
            + [("checkout-0", "failed", "error")]
        ):
            fleet.log_event(name, message, 1, level=level)
        fleet.start_agents()
        fleet.set_coordinators(names[:1])
        time.sleep(5)
        fleet.run_complete_query("traces", README_QUERY, "--since", "1h")
        fleet.set_links(names[8:12], names, is_symmetric=is_control, action=DROP)
        timer = threading.Timer(15, fleet.set_links, (names[8:12], names), {"action": FORWARD})
        timer.start()
        summary = fleet.run_query("traces", README_QUERY, "--since", "1h", "--stall-timeout", "30s", "--revisions")[-1]
        timer.cancel()
        return (
            not list_failed_nodes(summary),
            "a complete result after the 15 s",
            f"after {summary['stats']['elapsed_ms'] / 1000:.1f} s {describe_summary(summary)}",
        )


run_reproduction(reproduce)
