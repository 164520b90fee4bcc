"""1403. `duration` omits up to 500 ms of work on another node after the caller's last event, although the clocks are
measured.

Each request takes 950 ms in api. In one of four, worker goes on until 1,400 ms. In the control, worker always ends
before api does.
"""

# varies: race

import time

from recorded_cluster import (
    HOUR,
    MILLISECOND,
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

REQUEST_COUNT, QUEUE_INTERVAL = 200, 4


def check_behaviour(is_control):
    with Cluster(["api-1", "worker-1"]) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_event(get_past_second(3 * HOUR), name[:-2], "listening")])
        cluster.start_agents()
        cluster.wait_until_clocks_measured()
        start, events = get_current_time(), []
        for number in range(REQUEST_COUNT):
            worker_times = (1000, 1400) if number % QUEUE_INTERVAL == 0 and not is_control else (300, 700)
            for milliseconds, service, message in [
                (0, "api", "request received"),
                (950, "api", "request accepted"),
                (worker_times[0], "worker", "job started"),
                (worker_times[1], "worker", "job finished"),
            ]:
                event_time = start + (number * 10 + milliseconds) * MILLISECOND
                span_ids = {
                    "span_id": format_span_id(2 * number + (service == "worker")),
                    "parent_span_id": format_span_id(2 * number) if service == "worker" else None,
                }
                events.append(
                    (
                        event_time,
                        service,
                        format_event(event_time, service, message, trace_id=format_trace_id(number), **span_ids),
                    )
                )
        for event_time, service, line in sorted(events):
            time.sleep(max(0, event_time - get_current_time()) / SECOND)
            cluster.append_lines(f"{service}-1", [line])
        time.sleep(3)
        slow, fast = (
            cluster.run_query(
                "traces", f'{{"request received"}} and duration{bound}', "--settle", "1s", "--limit", "all"
            )
            for bound in (">1s", "<=1s")
        )
    slow_count = 0 if is_control else REQUEST_COUNT // QUEUE_INTERVAL
    contradiction_count = sum(
        trace["match"] == "certain" and trace["duration_ms"] > 1300 for trace in fast.select_records("trace")
    )
    is_fast_right = (
        fast.count["certain"] == REQUEST_COUNT if is_control else fast.count["certain"] <= REQUEST_COUNT - slow_count
    )
    is_slow_right = slow.count["total"] == 0 if is_control else slow.count["total"] >= slow_count
    return is_acceptable(slow, is_slow_right, is_control) and is_acceptable(fast, is_fast_right, is_control), (
        f"{slow_count} of {REQUEST_COUNT} traces took 1.4 s; duration>1s: {slow.describe_count()}; "
        f"duration<=1s: {fast.describe_count()}, "
        f"of which {contradiction_count} are certain with a duration_ms over 1,300"
    )


run_main(check_behaviour)
