"""1494. A timeline that lacks an event because of the limit on fields is `complete` and `whole`, although other queries
have an `unreadable` gap for that event.

A batch's error lists 91,000 items and then its 151 trace IDs. With `--control`, it lists 1,000 items.
"""

import time

from limit_cluster import Cluster, format_event, format_trace_id, run_main

BATCH_SIZE = 151


def reproduce(is_control):
    with Cluster(["api", "worker"]) as cluster:
        start, trace_ids = time.time() - 600, [format_trace_id(index) for index in range(BATCH_SIZE)]
        with open(cluster.get_log_path("api"), "w") as file:
            file.write(format_event(start, level="info", trace_id=trace_ids[-1], msg="enqueued"))
        with open(cluster.get_log_path("worker"), "w") as file:
            file.write(format_event(start, level="info", trace_id=format_trace_id(1000), msg="flushed"))
            file.write(
                format_event(
                    start + 1,
                    level="error",
                    msg="flush failed",
                    items=list(range(1_000 if is_control else 91_000)),
                    trace_id=trace_ids,
                )
            )
        cluster.start_agents()
        observations, is_wrong = [], False
        for arguments in ["trace", trace_ids[-1]], ["traces", "{enqueued}"]:
            result = cluster.collect_records(*arguments)
            [trace] = result["records"]
            is_wrong |= len(trace["events"]) < 2 and (result["status"] == "complete" or trace["whole"])
            observations.append(
                f"{arguments[0]} is {result['status']} with {len(trace['events'])} events, whole={trace['whole']}"
            )
    print("expected: 2 events, or a gap and a timeline that is not whole")
    print("observed:", "; ".join(observations))
    return is_wrong


run_main(reproduce)
