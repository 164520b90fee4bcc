"""1816. A coordinator takes the pause of its machine for a step of its clock, and counts requests that match under no
error of the clocks.

All wall clocks are always right. The two retries of each request are 4 s apart, on two nodes. They are logged right
after the coordinator's machine was paused for 5 s. The control has the same pause with a running monotonic clock.
"""

# needs: root, tun
# seconds: 50
# stall timeout: default
# varies: race

import time

from network_fleet import README_QUERY, Fleet, describe_summary, format_time, get_micros, run_reproduction

TRACE_COUNT = 20


def reproduce(is_control):
    with Fleet(["gateway-0", "gateway-1", "checkout-0", "payment-0", "payment-1"]) as fleet:
        fleet.start_agents()
        time.sleep(3)
        fleet.pause_machine("gateway-0", 5, stops_monotonic_clock=not is_control)
        for name, message, level, seconds in (
            ("payment-0", "retrying", "warn", 4),
            ("payment-1", "retrying", "warn", 1),
            ("checkout-0", "failed", "error", 35),
        ):
            for number in range(TRACE_COUNT):
                fleet.log_event(name, message, number, level=level)
            time.sleep(seconds)
        paused, other = (
            fleet.run_complete_query(
                "traces", README_QUERY, "--since", "1h", "--until", format_time(get_micros()), "--coordinator", name
            )[-1]
            for name in ("gateway-0", "gateway-1")
        )
        return (
            paused["count"]["total"] == other["count"]["total"] == 0,
            "no match on either coordinator",
            f"total={other['count']['total']} on gateway-1; on gateway-0 {describe_summary(paused)}",
        )


run_reproduction(reproduce)
