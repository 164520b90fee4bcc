"""1405. Of two errors on two nodes that are closer than the clocks' error, one is named as the first without a mark.

gateway calls inventory and pricing in parallel. inventory fails first, and pricing 100 ms later, but the clock of
pricing is 300 ms slow. The events precede the agents' start, so no measurement applies. The control has the ordinary
cases: such errors 2 s apart, and errors 200 ms apart on measured clocks. In each, the error of gateway follows within
20 ms.
"""

# varies: race

import time

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    format_event,
    format_span_id,
    format_trace_id,
    get_current_time,
    get_past_second,
    is_acceptable,
    run_main,
)

REQUEST_COUNT, FAILURE_INTERVAL = 200, 5
SERVICES = ["gateway", "inventory", "pricing"]


def write_requests(cluster, start, first_number, error_distance_ms, pricing_offset_ms):
    events, end_ms = [], 1000 + error_distance_ms
    for number in range(first_number, first_number + REQUEST_COUNT):
        level, outcome = ("info", "completed") if number % FAILURE_INTERVAL else ("error", "failed")
        for milliseconds, service, event_level, message in [
            (0, "gateway", "info", "request received"),
            (600, "inventory", "info", "reserving"),
            (600, "pricing", "info", "quoting"),
            (1000, "inventory", level, f"reservation {outcome}"),
            (end_ms, "pricing", level, f"quote {outcome}"),
            (end_ms + 20, "gateway", level, f"request {outcome}"),
        ]:
            event_time = (
                start
                + ((number - first_number) * 10 + milliseconds + (pricing_offset_ms if service == "pricing" else 0))
                * MILLISECOND
            )
            span_ids = {
                "span_id": format_span_id(3 * number + SERVICES.index(service)),
                "parent_span_id": None if service == "gateway" else format_span_id(3 * number),
            }
            events.append(
                (
                    event_time,
                    service,
                    format_event(
                        event_time, service, message, event_level, trace_id=format_trace_id(number), **span_ids
                    ),
                )
            )
    for event_time, service, line in sorted(events):
        time.sleep(max(0, event_time - get_current_time()) / SECOND)
        cluster.append_lines(f"{service}-1", [line])


def check_behaviour(is_control):
    with Cluster([f"{service}-1" for service in SERVICES]) as cluster:
        write_requests(cluster, get_past_second(20 * MINUTE), 0, 2000 if is_control else 100, -300)
        cluster.start_agents()
        if is_control:
            cluster.wait_until_clocks_measured()
            write_requests(cluster, get_current_time(), REQUEST_COUNT, 200, 0)
            time.sleep(1)
        result = cluster.run_query("traces", '{"request failed"}', "--by", "first_error.service")
        order = cluster.run_query("traces", '{"quote failed"} then {"reservation failed"}', "--limit", "0")
    actual, expected = (
        result.get_group_counts("first_error.service"),
        {"inventory": (1 + is_control) * REQUEST_COUNT // FAILURE_INTERVAL},
    )
    return is_acceptable(result, actual == expected, is_control), (
        f"first errors {actual}, expected {expected}; count {result.describe_count()}; `then` is certain that "
        f"pricing was first in {order.count['certain']}"
    )


run_main(check_behaviour)
