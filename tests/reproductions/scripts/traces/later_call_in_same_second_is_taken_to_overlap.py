"""2361. `duration` takes a later call whose access line has the second of the other events to overlap them.

An API enqueues a job within 10 ms. A webhook of 20 ms ends 950 ms later, and only nginx logs it, in whole seconds.
The request that nginx proxies to the API gives the same bytes. With --control, that is what happened.
"""

import time

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    start, trace_id = get_past_second(), format_trace_id(0)
    request_end = start + (25 if is_control else 970) * MILLISECOND
    timestamp = time.strftime("%d/%b/%Y:%H:%M:%S +0000", time.gmtime(request_end // SECOND))
    access_line = (
        f'10.0.0.1 - - [{timestamp}] "POST /hook HTTP/1.1" 200 12 "-" "curl/8" request_time=0.020 trace_id={trace_id}'
    )
    with Cluster(["node-1"]) as cluster:
        for delay, message in [(10, "request received"), (20, "job enqueued")]:
            cluster.append_lines(
                "node-1", [format_event(start + delay * MILLISECOND, "api", message, trace_id=trace_id)]
            )
        cluster.append_lines("node-1", [access_line], "access.log")
        cluster.start_agents()
        short, long = (
            cluster.run_query("traces", f"{{enqueued}} and duration{bound}", "-n", "0")[1]
            for bound in ("<100ms", ">500ms")
        )
    counts = (short["count"]["certain"], long["count"]["total"])
    return counts == ((1, 0) if is_control else (0, 1)), (
        f"duration<100ms: {describe_count(short)}; duration>500ms: {describe_count(long)}"
    )


run_main(check_behaviour)
