"""2566. A timeline lacks an event whose only trace ID is nested after 100,000 other fields, and is `whole` (the rest of
1494).

An error has a map of 101,000 keys, and then `"trace": {"id": …}`. With --control, the map has 1,000 keys.
"""

import time

from limit_cluster import Cluster, format_event, format_trace_id, run_main


def reproduce(is_control):
    with Cluster(["api", "worker"]) as cluster:
        start, trace_id = time.time() - 600, format_trace_id(0)
        items = {f"item{index}": index for index in range(1_000 if is_control else 101_000)}
        with open(cluster.get_log_path("api"), "w") as file:
            file.write(format_event(start, level="info", trace_id=trace_id, msg="enqueued"))
        with open(cluster.get_log_path("worker"), "w") as file:
            file.write(format_event(start + 1, level="error", msg="flush failed", items=items, trace={"id": trace_id}))
        cluster.start_agents()
        result = cluster.collect_records("trace", trace_id)
    [trace] = result["records"]
    print("expected: 2 events, or a gap and a timeline that is not whole")
    print(f"observed: {result['status']} with {len(trace['events'])} events, whole={trace['whole']}")
    return len(trace["events"]) < 2 and (result["status"] == "complete" or trace["whole"])


run_main(reproduce)
