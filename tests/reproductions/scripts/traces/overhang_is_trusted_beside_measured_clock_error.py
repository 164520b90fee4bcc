"""2362. `duration` allows an overhang of 10 ms "as with synchronized clocks" on a clock that is measured as 400 ms off.

A worker ends 418 ms after the request began, and logs that 8 ms after the caller's last event, since its clock is
400 ms behind. The agents start two minutes later, and `status` shows that offset. With --corrected, the clock is right
by then, which no node can tell from --control: there it was always right, and the worker ended after 18 ms.
"""

import sys

from trace_cluster import (
    MILLISECOND,
    MINUTE,
    Cluster,
    describe_count,
    format_event,
    format_trace_id,
    get_past_second,
    run_main,
)


def check_behaviour(is_control):
    offset = 0 if is_control or "--corrected" in sys.argv else -400
    events = [
        ("api", 0, "request received"),
        ("api", 10, "job enqueued"),
        ("worker", 15, "job started"),
        ("worker", 18, "job finished"),
    ]
    with Cluster(["api", "worker"], node_settings={"worker": f'simulated_clock_offset = "{offset}ms"'}) as cluster:
        start = get_past_second(2 * MINUTE)
        for node, delay, message in events:
            line = format_event(start + delay * MILLISECOND, node, message, trace_id=format_trace_id(0))
            cluster.append_lines(node, [line])
        cluster.start_agents()
        cluster.wait_until_clocks_measured(["api"])
        nodes = cluster.run_query("status", "--coordinator", "api", is_setup=True)[0]
        short = cluster.run_query("traces", "{enqueued} and duration<100ms", "-n", "0", "--coordinator", "api")[1]
    offsets = {node["node"]: node["clock_offset_ms"] for node in nodes}
    return short["count"]["certain"] == int(is_control), (
        f"duration<100ms: {describe_count(short)}; clock offsets in ms: {offsets}"
    )


run_main(check_behaviour)
