"""1806. A node's `ambiguous` clock gap vanishes in a later revision that uses the same reply, which then is `complete`
without its newest lines.

Checkout's clock is 4 s ahead, and a firewall keeps it from opening connections to the coordinator, so it cannot measure
the query's age. Another node pauses for 5 s during the query. The control has no pause, and keeps the gap.
"""

# needs: root, tun
# seconds: 15
# stall timeout: default
# varies: race

import threading
import time

from network_fleet import (
    DROP_CONNECTS,
    README_QUERY,
    Fleet,
    describe_summary,
    get_micros,
    is_exact,
    list_failed_nodes,
    run_reproduction,
)

TRACE_COUNT = 20


def reproduce(is_control):
    with Fleet(["gateway-0", "checkout-0", "payment-0", "stock-0"]) as fleet:
        fleet.step_clock("checkout-0", 4 * 10**6)
        fleet.set_links(["checkout-0"], ["gateway-0"], is_symmetric=False, action=DROP_CONNECTS)
        for name in fleet.node_names:
            fleet.log_event(name, "started", 1000, get_micros() - 60 * 10**6)
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(5)
        for number in range(TRACE_COUNT):
            start = get_micros() - 900_000
            fleet.log_event("payment-0", "retrying", number, start)
            fleet.log_event("payment-0", "retrying", number, start)
            fleet.log_event("checkout-0", "failed", number, start + 800_000, "error")
        time.sleep(1)
        if not is_control:
            fleet.pause_agent("stock-0")
            threading.Timer(5, fleet.resume_agent, ["stock-0"]).start()
        records = fleet.run_query("traces", README_QUERY, "--since", "1h", "--stall-timeout", "30s", "--revisions")
        first, *_, last = [record for record in records if record["type"] == "summary"] * 2
        has_all_matches, failed = last["count"]["total"] == TRACE_COUNT, list_failed_nodes(last)
        is_correct = (
            failed == {"checkout-0": "ambiguous"} or (has_all_matches and is_exact(last))
            if is_control
            else has_all_matches or "checkout-0" in failed
        )
        return (
            is_correct,
            f"{TRACE_COUNT} matches, or a gap on checkout-0",
            f"the first revision names {list_failed_nodes(first)}; the final one has {describe_summary(last)}",
        )


run_reproduction(reproduce)
