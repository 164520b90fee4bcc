"""1801. After a coordinator's machine was paused, all other nodes leave the newest lines out of its queries, for 1,000
times the pause.

The machine is paused for 15 s as a hypervisor does it, so its monotonic clock stands still. All wall clocks stay right.
20 s later, 20 requests are logged, and the query starts 3 s after the last write. The control has the same pause with a
running monotonic clock.
"""

# needs: root, tun
# seconds: 45
# stall timeout: default
# varies: race

import time

from network_fleet import README_QUERY, Fleet, describe_summary, get_micros, run_reproduction

TRACE_COUNT = 20


def log_requests(fleet, numbers):
    for number in numbers:
        start = get_micros() - 900_000
        fleet.log_event("payment-0", "retrying", number, start)
        fleet.log_event("payment-0", "retrying", number, start + 1000)
        fleet.log_event("checkout-0", "failed", number, start + 800_000, "error")
        time.sleep(0.02)


def reproduce(is_control):
    with Fleet(["gateway-0", "checkout-0", "payment-0"]) as fleet:
        log_requests(fleet, range(TRACE_COUNT))
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        time.sleep(3)
        fleet.pause_machine("gateway-0", 15, stops_monotonic_clock=not is_control)
        time.sleep(20)
        log_requests(fleet, range(TRACE_COUNT, 2 * TRACE_COUNT))
        time.sleep(3)
        start = time.time()
        traces = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        search = fleet.run_complete_query("search", "level:error", "--since", "1h")[-1]
        return (
            traces["count"]["total"] == search["count"]["total"] == 2 * TRACE_COUNT,
            f"{2 * TRACE_COUNT} traces and {2 * TRACE_COUNT} error lines",
            (
                f"{search['count']['total']} error lines ({search['status']}); traces: "
                f"{describe_summary(traces)}; coverage.until={traces['coverage'].get('until')} "
                f"for a start at {time.strftime('%H:%M:%S', time.gmtime(start))}"
            ),
        )


run_reproduction(reproduce)
