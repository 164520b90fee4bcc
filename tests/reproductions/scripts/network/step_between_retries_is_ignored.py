"""1804. `within` between two events of one node ignores a step of its clock that its agent and the coordinator have
both measured.

Payment retries twice within 1 s, and its clock is set forward by 3 s in between. With --back, the retries are 4 s
apart, and the clock is set back by 3 s. The control has no step.
"""

# needs: root, tun
# seconds: 35
# stall timeout: default
# varies: race

import sys
import time

from network_fleet import README_QUERY, Fleet, describe_summary, has_no_certain_match, is_exact, run_reproduction

TRACE_COUNT = 20


def reproduce(is_control):
    is_back = "--back" in sys.argv
    with Fleet(["gateway-0", "checkout-0", "payment-0"]) as fleet:
        # The step corrects the clock.
        fleet.step_clock("payment-0", 0 if is_control else 3 * 10**6 * (1 if is_back else -1))
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(5)
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number)
        time.sleep(4 if is_back else 0.5)
        fleet.step_clock("payment-0", -fleet.clocks["payment-0"][0] // 1000)
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number)
        time.sleep(7)
        for number in range(TRACE_COUNT):
            fleet.log_event("checkout-0", "failed", number, level="error")
        time.sleep(20)
        summary = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        if is_back:
            return (
                has_no_certain_match(summary, is_control),
                "no certain match, since the retries are 4 s apart",
                describe_summary(summary),
            )
        if is_control:
            return (
                summary["count"]["certain"] == summary["count"]["total"] == TRACE_COUNT and is_exact(summary),
                f"{TRACE_COUNT} certain matches, complete and exact",
                describe_summary(summary),
            )
        return (
            summary["count"]["total"] == TRACE_COUNT or not summary["count"]["exact"],
            f"{TRACE_COUNT} matches, or an inexact count",
            describe_summary(summary),
        )


run_reproduction(reproduce)
