"""1450. `--by first_error` reads every event of a trace whose errors differ, even if their times decide it.

Each of 200 traces has 200 events, and then errors of two services, 2 s apart. The control's errors have one service.
"""

import os

from trace_cluster import MILLISECOND, SECOND, Cluster, format_event, format_trace_id, get_past_second, run_main

TRACE_COUNT = 200
EVENTS_PER_TRACE = 200
MAX_READ_SHARE = 0.25


def check_behaviour(is_control):
    with Cluster(["shop"]) as cluster:
        start = get_past_second()
        errors = []
        for number in range(TRACE_COUNT):
            time, trace_id = start + number * 3 * SECOND // 2, format_trace_id(number)
            times = range(time, time + EVENTS_PER_TRACE * MILLISECOND, MILLISECOND)
            cluster.append_lines("shop", [format_event(it, "cart", "item added", trace_id=trace_id) for it in times])
            for offset, service in [(SECOND, "payment"), (3 * SECOND, "payment" if is_control else "cart")]:
                errors.append(format_event(time + offset, service, "failed", "error", trace_id=trace_id))
        cluster.append_lines("shop", sorted(errors), "errors.log")
        cluster.start_agents()
        arguments = ["traces", "{level:error}", "--by", "first_error.service"]
        # The first query may compare the logs with the index.
        cluster.run_query(*arguments)
        _, summary = cluster.run_query(*arguments)
        share = summary["stats"]["log_bytes_read"] / os.path.getsize(cluster.get_log_path("shop"))
    if summary["count"]["total"] != TRACE_COUNT:
        raise RuntimeError(f"the count is {summary['count']}, expected {TRACE_COUNT}")
    return share <= MAX_READ_SHARE, f"the query read {share:.0%} of the size of the log without errors"


run_main(check_behaviour)
