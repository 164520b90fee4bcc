"""1803. The clocks of a region that is over 100 ms away are never measured, so their skew hides matches without a
notice.

Payment runs in a region whose clocks are all 3 s ahead, 130 ms from the coordinator. The control has a round trip of 60
ms.
"""

# needs: root, tun
# seconds: 30
# stall timeout: default
# varies: race

import time

from network_fleet import README_QUERY, Fleet, describe_summary, get_micros, is_exact, run_reproduction

TRACE_COUNT, NODES_PER_REGION = 20, 36


def reproduce(is_control):
    near, far = ([f"{service}-{index}" for index in range(NODES_PER_REGION)] for service in ("checkout", "payment"))
    with Fleet(near + far, regions={**dict.fromkeys(near, "us"), **dict.fromkeys(far, "asia")}) as fleet:
        fleet.set_links(near + ["client"], far, delay=0.030 if is_control else 0.065)
        for name in far:
            fleet.step_clock(name, 3 * 10**6)
        fleet.start_agents()
        fleet.set_coordinators(near[:1])
        time.sleep(20)
        for number in range(TRACE_COUNT):
            start = get_micros() - 2 * 10**6
            fleet.log_event(far[number], "retrying", number, start)
            fleet.log_event(far[number], "retrying", number, start + 500_000)
            fleet.log_event(near[number], "failed", number, start + 1_500_000, "error")
        time.sleep(2)
        summary = fleet.run_complete_query("traces", README_QUERY, "--since", "1h")[-1]
        if is_control:
            return (
                summary["count"]["certain"] == summary["count"]["total"] == TRACE_COUNT and is_exact(summary),
                f"{TRACE_COUNT} certain matches, complete and exact",
                describe_summary(summary),
            )
        return (
            summary["count"]["total"] == TRACE_COUNT or summary["status"] != "complete",
            f"{TRACE_COUNT} matches, or a gap",
            describe_summary(summary),
        )


run_reproduction(reproduce)
