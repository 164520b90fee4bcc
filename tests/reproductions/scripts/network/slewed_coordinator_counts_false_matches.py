"""2212. A coordinator whose clock is slewed by seconds counts `possible` matches that no other coordinator has.

The coordinator's clock is slewed ahead at chrony's default rate for 45 s. Meanwhile, two nodes with right clocks log
retries that are 3 s apart. The control has no slew.
"""

# needs: root, tun
# seconds: 75
# varies: race

import time

from network_fleet import Fleet, describe_summary, get_micros, run_reproduction


def reproduce(is_control):
    with Fleet(["gateway-0", "gateway-1", "payment-0", "payment-1"]) as fleet:
        fleet.start_agents()
        time.sleep(22)
        fleet.set_drift("gateway-0", 0 if is_control else 83_333)
        start = get_micros()
        time.sleep(45)
        for number in range(20):
            for name, delay in (("payment-0", 0), ("payment-1", 3 * 10**6)):
                fleet.log_event(name, "retrying", number, start + number * 2 * 10**6 + delay)
        query = ("traces", "{retrying} times 2 within 2s", "--since", "1h", "--coordinator")
        slewed, other = (fleet.run_complete_query(*query, name)[-1] for name in ("gateway-0", "gateway-1"))
        return (
            slewed["count"]["total"] == other["count"]["total"] == 0,
            "no match on either coordinator",
            f"total={other['count']['total']} on gateway-1; on gateway-0 {describe_summary(slewed)}",
        )


run_reproduction(reproduce)
