"""2005. A timeline is `whole` although the deleted log of its pair, within `--margin`, has cut it in two.

checkout logs both IDs of a request. 20 minutes later a worker logs only the request ID, and payment only the trace ID.
Retention deletes checkout's rotation. The control has 1 s in place of 20 minutes.
"""

import os

from trace_cluster import MINUTE, SECOND, Cluster, format_event, format_trace_id, get_past_second, run_main

REQUEST_ID = "req-feb08eda39c9cb72"


def check_behaviour(is_control):
    with Cluster(["worker-1", "checkout-1", "payment-1"]) as cluster:
        start, trace_id = get_past_second(40 * MINUTE), format_trace_id(1)
        later = start + (SECOND if is_control else 20 * MINUTE)
        pair = format_event(start, "checkout", "enqueued", trace_id=trace_id, request_id=REQUEST_ID)
        cluster.append_lines("checkout-1", [pair], "app.log.1")
        os.utime(cluster.get_log_path("checkout-1", "app.log.1"), (start / SECOND,) * 2)
        cluster.append_lines("checkout-1", [format_event(start + 5 * MINUTE, "checkout", "idle")])
        cluster.append_lines("worker-1", [format_event(later, "worker", "failed", "error", request_id=REQUEST_ID)])
        # Errors that are within the skew bound of each other would both be marked as possibly first.
        declined = format_event(later + 2 * SECOND, "payment", "declined", "error", trace_id=trace_id)
        cluster.append_lines("payment-1", [declined])
        cluster.start_agents()
        (before,), _ = cluster.run_query("traces", "{level:error}")
        if len(before["events"]) != 3:
            raise RuntimeError(f"the timeline has {len(before['events'])} events before the deletion, expected 3")
        os.remove(cluster.get_log_path("checkout-1", "app.log.1"))
        traces, _ = cluster.run_query("traces", "{level:error}")
    observed = [(trace["trace_id"], trace["match"], len(trace["events"]), trace["whole"]) for trace in traces]
    return not any(trace["whole"] for trace in traces), f"(ID, match, event count, whole) = {observed}"


run_main(check_behaviour, allowed_control_marks={"possible", "not_whole", "deleted"})
