"""1814. The times that a clock has shown twice lose the earlier offset once the offset changes again, however little,
which hides matches.

Payment's clock is 45 s ahead, and measured, when it logs the retries. It is then set right, and corrected by another 5
ms after 7 s. The control lacks that second correction.
"""

# needs: root, tun
# seconds: 70
# stall timeout: default
# varies: race

import time

from network_fleet import README_QUERY, Fleet, describe_summary, get_micros, is_exact, run_reproduction

TRACE_COUNT, OFFSET = 20, 45 * 10**6


def reproduce(is_control):
    with Fleet(["gateway-0", "checkout-0", "payment-0"]) as fleet:
        fleet.step_clock("payment-0", OFFSET)
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(3)
        start = get_micros() - 10**6
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number, start)
            fleet.log_event("payment-0", "retrying", number, start)
            fleet.log_event("checkout-0", "failed", number, start + 800_000, "error")
        before = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        fleet.step_clock("payment-0", -OFFSET)
        time.sleep(7)
        fleet.step_clock("payment-0", 0 if is_control else 5000)
        time.sleep(58)
        after = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        has_all_matches = after["count"]["total"] == TRACE_COUNT
        is_correct = (
            has_all_matches and is_exact(after) if is_control else has_all_matches or not after["count"]["exact"]
        )
        return (
            is_correct,
            f"{TRACE_COUNT} matches, or outside the control an inexact count",
            f"total={before['count']['total']} before the step; afterwards {describe_summary(after)}",
        )


run_reproduction(reproduce)
