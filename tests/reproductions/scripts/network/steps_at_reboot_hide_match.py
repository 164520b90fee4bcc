"""1387. The coordinator's clock is corrected at a reboot, and another node's with it, which hides a match across that
step.

The two events are 12 s apart, and are logged 72 s apart. In the control, the coordinator keeps running.
"""

# needs: root, tun
# seconds: 50
# stall timeout: default
# varies: race
import signal
import time

from network_fleet import Fleet, describe_summary, is_exact, run_reproduction

STEP_MICROS = 60 * 10**6


def reproduce(is_control):
    stepped_names = ["payment-0", "checkout-0"]
    with Fleet([*stepped_names, "gateway-0", "gateway-1"]) as fleet:
        for name in stepped_names:
            fleet.step_clock(name, -STEP_MICROS)
        fleet.start_agents()
        fleet.set_coordinators(["payment-0"])
        time.sleep(18)
        fleet.log_event("payment-0", "retrying", 0)
        time.sleep(2)
        if not is_control:
            fleet.stop_agent("payment-0", signal.SIGTERM)
            # A reboot sets the time since the boot back, and leaves the wall clock.
            fleet.clocks["payment-0"][3] -= 15 * 10**9
            fleet.clocks["payment-0"][0] += 15 * 10**9
        for name in stepped_names:
            fleet.step_clock(name, STEP_MICROS)
        if not is_control:
            fleet.start_agents(["payment-0"])
        time.sleep(10)
        fleet.log_event("checkout-0", "failed", 0, level="error")
        time.sleep(20)
        summary = fleet.run_complete_query("traces", "({retrying} then {level:error}) within 40s", "--since", "1h")[-1]
        return (
            summary["count"]["total"] == 1 or not (is_control or is_exact(summary)),
            "1 match, or an inexact count",
            describe_summary(summary),
        )


run_reproduction(reproduce)
