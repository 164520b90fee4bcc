"""1258. After a node that 0.3.0 enrolled is rebuilt, the lines of its lost disk are `certain` absences.

The fleet is upgraded first, with a new `init` and `node publish`. The control restarts the node with its disk.
"""

# needs: old-binary
# seconds: 30

import os
import signal

from rebuilt_node import check_absences_after_outage
from recorded_cluster import HOUR, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    old_binary = os.environ["INSITU_OLD_BINARY"]
    with Cluster(["shop-1", "payment-1"], init_binary=old_binary) as cluster:
        for name in cluster.node_names:
            cluster.append_lines(name, [format_event(get_past_second(3 * HOUR), name[:-2], "listening")])
        cluster.start_agents(binary=old_binary)
        for name in cluster.node_names:
            cluster.stop_agent(name, signal.SIGTERM)
            cluster.start_agents([name])
        cluster.run_init()
        cluster.run_operator("node", "publish")
        return check_absences_after_outage(cluster, is_control)


run_main(check_behaviour)
