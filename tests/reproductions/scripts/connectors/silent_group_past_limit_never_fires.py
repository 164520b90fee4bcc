"""1578. A `<` rule remembers 10,000 groups. One past that limit can vanish without an alert, and nothing flags the
limit.

The control has 9,000 groups instead of 10,500.
"""

# seconds: 25

import time

from connector_cluster import Cluster, format_event, format_rule, run_check


def check_behaviour(is_control):
    scanners = [f"scanner-{index:05}" for index in range(9_000 if is_control else 10_500)]
    with Cluster(["a"]) as cluster:

        def write_heartbeats(names):
            now = time.time()
            cluster.append_log("a", "".join(format_event(now, "heartbeat", scanner=name) for name in names))

        write_heartbeats(scanners)
        cluster.start_agents()
        rule = format_rule("silent", "search = 'heartbeat'\nsince = '10s'\nby = ['scanner']", "count < 1")
        cluster.start_server("--rules", cluster.write_rules(rule))
        for round_index in range(9):
            write_heartbeats(scanners if round_index < 2 else scanners[:-1])
            time.sleep(2)
        state = cluster.wait_for_evaluation("silent")
        firing = [item["group"]["scanner"] for item in state["firing"]]
        return firing == scanners[-1:] or bool(
            state["problem"]
        ), f"{scanners[-1]} is silent; firing {firing[:3]}, problem {state['problem']}"


run_check(check_behaviour)
