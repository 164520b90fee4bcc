"""1805. Until its next ping, a node reports its old clock offset for the time after a step that it has itself
recorded.

Checkout's clock is set forward by 400 ms, within the bound. Checkout then fails 200 ms before the second retry. The
control has no step.
"""

# needs: root, tun
# seconds: 40
# stall timeout: default
# varies: race

import time

from network_fleet import README_QUERY, Fleet, describe_summary, get_micros, has_no_certain_match, run_reproduction


def reproduce(is_control):
    checkouts = [f"checkout-{index}" for index in range(4)]
    with Fleet(["gateway-0", "payment-0", *checkouts]) as fleet:
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(22)
        for name in checkouts * (not is_control):
            fleet.step_clock(name, 400_000)
        start = get_micros()
        time.sleep(0.6)
        for number, name in enumerate(checkouts):
            fleet.log_event("payment-0", "retrying", number, start)
            fleet.log_event(name, "failed", number, start + 100_000, "error")
        for number in range(len(checkouts)):
            fleet.log_event("payment-0", "retrying", number, start + 300_000)
        first = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        time.sleep(17)
        later = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        return (
            has_no_certain_match(first, is_control),
            "no certain match, since each checkout failed before its second retry",
            f"at once {describe_summary(first)}; 17 s later certain={later['count']['certain']}",
        )


run_reproduction(reproduce)
