"""2345. After a clock that started 2 hours ahead is corrected, no match on its node is `certain` for 2 hours, and
events in the wrong order match.

The clock has shown none of those times twice. In the control, it is right from the start.
"""

# needs: root, tun
# seconds: 15

import time

from network_fleet import Fleet, describe_summary, format_line, get_micros, run_reproduction

TRACE_COUNT = 20


def reproduce(is_control):
    with Fleet(["gateway-0", "payment-0"]) as fleet:
        error = 0 if is_control else 7200 * 10**6
        fleet.step_clock("payment-0", error)
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(2)
        fleet.step_clock("payment-0", -error)
        time.sleep(5)
        for message, file_name, delay in (
            ("retrying", "app.log", 0.1),
            ("retrying", "app.log", 3),
            ("paid", "b.log", 1),
        ):
            lines = [
                format_line(get_micros(), message, trace_id=f"{number + (0xAB << 120):032x}")
                for number in range(TRACE_COUNT)
            ]
            fleet.append_lines("payment-0", lines, file_name)
            time.sleep(delay)
        true_pattern, false_pattern = (
            fleet.run_complete_query("traces", pattern, "--since", "1h")[-1]
            for pattern in ("{retrying} times 2 within 2s", "{paid} then {retrying}")
        )
        return (
            true_pattern["count"]["certain"] == TRACE_COUNT and false_pattern["count"]["total"] == 0,
            f"{TRACE_COUNT} certain matches of two retries within 2 s, and none of `paid then retrying`",
            f"{describe_summary(true_pattern)}; {describe_summary(false_pattern)}",
        )


run_reproduction(reproduce)
