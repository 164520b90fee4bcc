"""1407. During an upgrade, an agent of 0.3.0 gives PHP's parse error no level, and the result is complete without it.

In the control, both agents are upgraded.
"""

# needs: old-binary
import os
import time

from recorded_cluster import Cluster, is_acceptable, run_main, wait_until


def check_behaviour(is_control):
    old_binary = os.environ["INSITU_OLD_BINARY"]
    timestamp = time.strftime("%d-%b-%Y %H:%M:%S UTC", time.gmtime(time.time() - 600))
    with Cluster(["gateway-1", "shop-1"], init_binary=old_binary) as cluster:
        cluster.append_lines(
            "shop-1", [f"[{timestamp}] PHP Parse error:  unexpected token in /srv/shop/cart.php on line 7"]
        )
        cluster.start_agents(["gateway-1"])
        cluster.start_agents(["shop-1"], binary=None if is_control else old_binary)
        query = ("search", "level>=error", "--since", "1h", "--coordinator", "gateway-1")
        wait_until(lambda: "unreachable" not in cluster.run_query(*query).list_gap_reasons(), "both agents answer")
        result = cluster.run_query(*query)
    return is_acceptable(
        result, result.count["total"] == 1, is_control
    ), f"the log has one error; the search gives {result.describe_count()}"


run_main(check_behaviour)
