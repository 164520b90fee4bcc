"""2213. `span_duration` ignores a step of the clock between the events of a span.

Payment's span takes 0.5 s, and its clock is set forward by 3 s meanwhile. The control has no step.
"""

# needs: root, tun
# varies: race

import time

from network_fleet import Fleet, describe_summary, has_no_certain_match, run_reproduction


def reproduce(is_control):
    with Fleet(["gateway-0", "payment-0"]) as fleet:
        fleet.start_agents()
        time.sleep(2)
        fleet.log_event("payment-0", "charging", 0, span_id="00000000000000a1")
        time.sleep(0.5)
        fleet.step_clock("payment-0", 0 if is_control else 3 * 10**6)
        fleet.log_event("payment-0", "charged", 0, span_id="00000000000000a1")
        time.sleep(4)
        summary = fleet.run_complete_query("traces", "{charging} span_duration>=2s", "--since", "1h")[-1]
        return has_no_certain_match(summary, is_control), "no certain match", describe_summary(summary)


run_reproduction(reproduce)
