"""1815. A node whose clock was slewed away and back takes it for steady, and discards the offset that a ping has
measured in between.

Each checkout clock is slewed 500 ms ahead at chrony's default rate, stays there for 6 s, and is slewed back. That takes
18 s, so it spans a ping. In those 6 s, each checkout fails 300 ms before the second retry. In the control, the clocks
are stepped for those 18 s.
"""

# needs: root, tun
# seconds: 60
# stall timeout: default
# varies: race

import time

from network_fleet import (
    README_QUERY,
    Fleet,
    describe_summary,
    format_time,
    get_micros,
    has_no_certain_match,
    run_reproduction,
)

SLEW_RATE = 83_333


def reproduce(is_control):
    checkouts = [f"checkout-{index}" for index in range(8)]
    with Fleet(["gateway-0", "payment-0", *checkouts]) as fleet:

        def change_clocks(drift, step=0):
            for name in checkouts:
                fleet.step_clock(name, step) if is_control else fleet.set_drift(name, drift)

        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(22)
        change_clocks(SLEW_RATE, 500_000)
        time.sleep(6)
        change_clocks(0)
        time.sleep(3)
        for number, name in enumerate(checkouts):
            start = get_micros() - 900_000
            fleet.log_event("payment-0", "retrying", number, start)
            fleet.log_event(name, "failed", number, start + 100_000, "error")
            fleet.log_event("payment-0", "retrying", number, start + 400_000)
        time.sleep(3)
        change_clocks(-SLEW_RATE)
        time.sleep(6)
        change_clocks(0, -500_000)
        time.sleep(20)
        summary = fleet.run_complete_query(
            "traces", README_QUERY, "--since", "1h", "--until", format_time(get_micros())
        )[-1]
        return (
            has_no_certain_match(summary, is_control),
            "no certain match, since each checkout failed before its second retry",
            describe_summary(summary),
        )


run_reproduction(reproduce)
