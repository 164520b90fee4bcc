"""2659. Requests that are still running start an alert on `span_duration<1s`, although their matches are unsettled.

With `--slow-clock`, the rule is an absence, and the clock of the requests' node is 60 s behind. The control has that
rule and right clocks.
"""

# needs: faketime

import sys
import time

from clock_support import start_agents_with_offset
from connector_cluster import Cluster, format_event, format_rule, format_trace_id, run_check, wait_until


def check_behaviour(is_control):
    has_slow_clock = "--slow-clock" in sys.argv and not is_control
    pattern = "{started} and not {finished}" if has_slow_clock or is_control else "{started} span_duration<1s"
    offset_seconds = -60 if has_slow_clock else 0
    with Cluster(["web", "other-1", "other-2"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "ready"))
        start_agents_with_offset(cluster, "web", offset_seconds)
        if has_slow_clock:
            assert wait_until(lambda: b"behind" in cluster.run_command("search", "*").stderr, 30), "no measurement"
        cluster.start_server("--rules", cluster.write_rules(format_rule("rule", f"traces = '{pattern}'", "count > 5")))
        start_time = time.time()
        for index in range(10):
            fields = {"trace_id": format_trace_id(index), "span_id": "1" * 16}
            for delay, message in [(0, "started"), (0.001, "working")]:
                cluster.append_log("web", format_event(time.time() + offset_seconds + delay, message, **fields))
        state = cluster.wait_for_evaluation("rule")
        assert time.time() - start_time < 30, "the requests are older than settle"
        return not state["firing"], f"of 10 requests that are younger than settle, {pattern} counts {state['count']}"


run_check(check_behaviour)
