"""2363. `duration` takes an access line to overlap the other events of its node, although its second rules that out.

An API logs at 600 and 610 ms. A webhook of 20 ms ends at 1,950 ms, and nginx logs it on the same node, in whole
seconds. It started at 980 ms or later, so the trace took 400 to 1,400 ms. With --control, the API logs at 400 and
410 ms, which is further from that second than the skew bound.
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
    first_time = start + (400 if is_control else 600) * MILLISECOND
    timestamp = time.strftime("%d/%b/%Y:%H:%M:%S +0000", time.gmtime(start // SECOND + 1))
    access_line = (
        f'10.0.0.1 - - [{timestamp}] "POST /hook HTTP/1.1" 200 12 "-" "curl/8" request_time=0.020 trace_id={trace_id}'
    )
    with Cluster(["node-1"]) as cluster:
        for delay, message in [(0, "request received"), (10, "job enqueued")]:
            cluster.append_lines(
                "node-1", [format_event(first_time + delay * MILLISECOND, "api", message, trace_id=trace_id)]
            )
        cluster.append_lines("node-1", [access_line], "access.log")
        cluster.start_agents()
        short, long = (
            cluster.run_query("traces", f"{{enqueued}} and duration{bound}", "-n", "0")[1]
            for bound in ("<700ms", ">1s")
        )
    return short["count"]["certain"] == 0 and long["count"]["total"] == 1, (
        f"the false duration<700ms: {describe_count(short)}; the true duration>1s: {describe_count(long)}"
    )


run_main(check_behaviour, allowed_control_marks={"possible"})
