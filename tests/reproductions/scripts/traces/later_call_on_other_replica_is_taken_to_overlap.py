"""2800. Two requests in the access logs of two replicas of a proxy are taken to overlap, unlike two in one log.

nginx proxies `GET /orders`, which ends at 25 ms. A webhook of 20 ms ends at 970 ms, on the other replica. In the
control, one replica serves both. With --msec, only the webhook has an access line, which states its end in `msec`, and
in the control its timestamp has milliseconds.
"""

import sys
import time

from trace_cluster import (
    MILLISECOND,
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    start, trace_id = get_past_second(), format_trace_id(0)
    timestamp = time.strftime("%d/%b/%Y:%H:%M:%S +0000", time.gmtime(start // SECOND))
    requests = [("node-1", "GET /orders", ""), ("node-1" if is_control else "node-2", "POST /hook", "")]
    if "--msec" in sys.argv:
        requests = [("node-1", "POST /hook", f" msec={start // SECOND}.970")]
        timestamp = format_time(start + 970 * MILLISECOND, 3) if is_control else timestamp
    with Cluster(["node-1", "node-2"]) as cluster:
        cluster.append_lines("node-2", [format_event(start - SECOND, "api", "listening")])
        for delay, message in [(10, "request received"), (20, "job enqueued")]:
            line = format_event(start + delay * MILLISECOND, "api", message, trace_id=trace_id)
            cluster.append_lines("node-1", [line])
        for node, request, pairs in requests:
            line = f'10.0.0.1 - - [{timestamp}] "{request} HTTP/1.1" 200 12 "-" "curl/8" request_time=0.020'
            cluster.append_lines(node, [f"{line} trace_id={trace_id}{pairs}"], "access.log")
        cluster.start_agents()
        short, long = (
            cluster.run_query("traces", f"{{enqueued}} and duration{bound}", "-n", "0")[1]
            for bound in ("<100ms", ">500ms")
        )
    return (short["count"]["certain"], long["count"]["total"]) == (0, 1), (
        f"the trace takes 965 ms; duration<100ms: {describe_count(short)}; duration>500ms: {describe_count(long)}"
    )


run_main(check_behaviour, allowed_control_marks={"possible"})
