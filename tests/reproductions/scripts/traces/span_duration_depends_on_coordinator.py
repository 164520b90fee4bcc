"""1613. `span_duration` takes an inferred clock shift as a fact, so a coordinator without measurements misses real
matches.

All clocks are equal. checkout calls payment for 400 ms, and logs only after the reply. Node late-1 starts 33 s after
the requests, so it has no measurement of their time. With --control, checkout also logs a line before the call.
"""

# seconds: 20
# varies: race

import time

from trace_cluster import (
    HOUR,
    MILLISECOND,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_span_id,
    format_trace_id,
    get_current_time,
    get_past_second,
    is_flagged,
    run_main,
)

REQUEST_COUNT = 10


def check_behaviour(is_control):
    with Cluster(["checkout-1", "payment-1", "late-1"]) as cluster:
        start = get_past_second(16 * SECOND)
        for number in range(REQUEST_COUNT):
            now = start + number * 500 * MILLISECOND
            caller_ids = {"trace_id": format_trace_id(number), "span_id": format_span_id(2 * number)}
            callee_ids = caller_ids | {
                "span_id": format_span_id(2 * number + 1),
                "parent_span_id": caller_ids["span_id"],
            }
            caller_events = [(0, "calling payment")] * is_control + [(400, "payment replied"), (405, "finished")]
            for node, service, ids, events in [
                ("checkout-1", "checkout", caller_ids, caller_events),
                ("payment-1", "payment", callee_ids, [(2, "started"), (398, "finished")]),
            ]:
                cluster.append_lines(
                    node,
                    [format_event(now + delay * MILLISECOND, service, message, **ids) for delay, message in events],
                )
        for node in cluster.node_names:
            cluster.append_lines(node, [format_event(start - 3 * HOUR, "system", "booted")], "system.log")
        cluster.start_agents(["checkout-1", "payment-1"])
        cluster.wait_until_clocks_measured(["checkout-1"], ["checkout-1", "payment-1"])
        time.sleep(max(0, start + 38 * SECOND - get_current_time()) / SECOND)
        cluster.start_agents(["late-1"])
        cluster.wait_until_complete(["checkout-1", "late-1"])
        results = {
            (coordinator, bound): cluster.run_query(
                "traces",
                f"{{service:checkout}} span_duration{bound}",
                "-n",
                "0",
                "--settle",
                "1s",
                "--coordinator",
                coordinator,
            )[1]
            for coordinator in ["checkout-1", "late-1"]
            for bound in [">300ms", "<100ms"]
        }
    is_correct = all(
        summary["count"]["total"] == REQUEST_COUNT or is_flagged(summary)
        if bound == ">300ms"
        else summary["count"]["certain"] == 0
        for (_, bound), summary in results.items()
    )
    return is_correct, f"{REQUEST_COUNT} spans take over 400 ms; " + "; ".join(
        f"span_duration{bound} on {coordinator}: {describe_count(summary)}"
        for (coordinator, bound), summary in results.items()
    )


run_main(check_behaviour)
