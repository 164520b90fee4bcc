"""1802. A clock that moves by less than a round trip gets one narrow offset that is wrong for most of its history, so a
false match is `certain`.

Payment is 80 ms from the coordinator. Checkout fails 20 ms before the second retry, on equal clocks. Payment's clock is
then set forward by 70 ms, or with --drift it gains 1,000 ppm. The control leaves the clock alone.
"""

# needs: root, tun
# seconds: 30
# stall timeout: default
# varies: race

import sys
import time

from network_fleet import README_QUERY, Fleet, describe_summary, get_micros, has_no_certain_match, run_reproduction

TRACE_COUNT = 20


def reproduce(is_control):
    with Fleet(["checkout-0", "payment-0"], regions={"checkout-0": "us", "payment-0": "eu"}) as fleet:
        fleet.set_links(["checkout-0", "client"], ["payment-0"], delay=0.040)
        fleet.start_agents()
        fleet.set_coordinators(["checkout-0"])
        time.sleep(8)
        start = get_micros() - 10**6
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number, start + number * 1000)
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number, start + number * 1000 + 500_000)
            fleet.log_event("checkout-0", "failed", number, start + number * 1000 + 480_000, "error")
        time.sleep(1)
        before = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        if "--drift" in sys.argv and not is_control:
            fleet.set_drift("payment-0", 1000)
            time.sleep(55)
        elif not is_control:
            fleet.step_clock("payment-0", 70_000)
        time.sleep(20)
        after = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        return (
            has_no_certain_match(after, is_control),
            "no certain match, since each checkout failed before its second retry",
            f"certain={before['count']['certain']} before the clock moved; afterwards {describe_summary(after)}",
        )


run_reproduction(reproduce)
