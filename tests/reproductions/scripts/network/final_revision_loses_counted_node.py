"""1812. The final revision lacks a node, and the matches, that an earlier revision had.

One checkout node is paused when the query starts. After the first revision, payment's agent is killed, and the checkout
node resumes. Its errors change the semi-join's filter, so payment is asked again. In the control, payment's agent keeps
running.
"""

# needs: root, tun
# stall timeout: default
# varies: race

import json

from network_fleet import (
    README_QUERY,
    Fleet,
    describe_summary,
    format_line,
    get_micros,
    is_exact,
    list_failed_nodes,
    run_reproduction,
)

TRACE_COUNT, MATCH_COUNT = 100_000, 200


def reproduce(is_control):
    with Fleet(["gateway-0", "checkout-0", "checkout-1", "payment-0"]) as fleet:
        start = get_micros() - 600 * 10**6
        fleet.log_event("gateway-0", "started", TRACE_COUNT, start)
        fleet.append_lines(
            "payment-0",
            (
                format_line(
                    start + index * 1000,
                    "retrying",
                    "warn",
                    service="payment",
                    trace_id=f"{index // 2 + (0xAB << 120):032x}",
                )
                for index in range(2 * TRACE_COUNT)
            ),
        )
        for number in range(MATCH_COUNT):
            fleet.log_event(f"checkout-{int(number < 10)}", "failed", number, start + 10**6 + number * 2000, "error")
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0"])
        fleet.run_query("status", "--wait-indexed")
        fleet.pause_agent("checkout-1")
        process = fleet.start_query("traces", README_QUERY, "--since", "1h", "--stall-timeout", "30s", "--revisions")
        summaries = (record for record in map(json.loads, process.stdout) if record["type"] == "summary")
        earlier = next(summary for summary in summaries if list(list_failed_nodes(summary)) == ["checkout-1"])
        if not is_control:
            fleet.stop_agent("payment-0")
        fleet.resume_agent("checkout-1")
        *_, last = summaries
        count = last["count"]
        if is_control:
            is_correct = count["certain"] == count["total"] == MATCH_COUNT and is_exact(last)
        else:
            is_correct = count["total"] == MATCH_COUNT or (
                last["status"] != "complete" and earlier["count"]["total"] <= count["total"] < MATCH_COUNT
            )
        return (
            is_correct,
            (
                f"{MATCH_COUNT} matches, or outside the control a result that is not complete and has at least the "
                f"matches of the earlier revision"
            ),
            (
                f"revision {earlier['revision']} had {earlier['count']['total']} matches; the final one has "
                f"{describe_summary(last)}"
            ),
        )


run_reproduction(reproduce)
