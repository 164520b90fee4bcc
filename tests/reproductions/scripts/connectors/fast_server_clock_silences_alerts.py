"""2647. If the clock of `serve` is ahead by a rule's window, `>` is silent and `<` fires, without `InsituCoverage`.

The nodes have searched no time of that window. In the control, the server's clock is right.
"""

# needs: faketime

import time

from clock_support import build_clock_environment
from connector_cluster import Cluster, format_event, format_rule, run_check


def check_behaviour(is_control):
    with Cluster(["web"]) as cluster:
        now = time.time()
        cluster.append_log("web", format_event(now - 9000, "started"))
        cluster.append_log("web", "".join(format_event(now - 20 + index, "request") for index in range(10)))
        cluster.start_agents()
        conditions = {"high": "count > 5", "low": "count < 5"}
        rules = "".join(format_rule(name, "search = 'request'\nsince = '5m'", it) for name, it in conditions.items())
        environment = build_clock_environment(0 if is_control else 360)
        cluster.start_server("--rules", cluster.write_rules(rules), environment=environment)
        high, low = map(cluster.wait_for_evaluation, conditions)
        return bool(high["firing"] or high["problem"]) and not low["firing"], (
            f"of 10 lines, `>` counts {high['count']} with the problem {high['problem']}, and `<` has {low['firing']}"
        )


run_check(check_behaviour)
