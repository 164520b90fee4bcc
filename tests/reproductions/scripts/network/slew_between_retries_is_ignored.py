"""2211. `within` between two events of one node ignores a fast slew of its clock.

Payment's clock is slewed back at chrony's default rate, so two retries that are 2.1 s apart are logged 1.93 s apart.
The control has no slew.
"""

# needs: root, tun
# seconds: 15
# varies: race

import time

from network_fleet import Fleet, describe_summary, get_micros, has_no_certain_match, run_reproduction


def reproduce(is_control):
    with Fleet(["gateway-0", "payment-0"]) as fleet:
        fleet.start_agents()
        time.sleep(3)
        fleet.set_drift("payment-0", 0 if is_control else -83_333)
        start = get_micros()
        time.sleep(4)
        for delay in (10**6, 3_100_000):
            fleet.log_event("payment-0", "retrying", 0, start + delay)
        summary = fleet.run_complete_query("traces", "{retrying} times 2 within 2s", "--since", "1h")[-1]
        return (
            has_no_certain_match(summary, is_control),
            "no certain match, since the retries are 2.1 s apart",
            describe_summary(summary),
        )


run_reproduction(reproduce)
