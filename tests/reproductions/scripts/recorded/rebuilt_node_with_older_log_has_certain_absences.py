"""1258. After a node loses its state and one log, but keeps an older log on another volume, the lost lines are
`certain` absences.

The control restarts the node with its disk.
"""

# seconds: 30

from rebuilt_node import check_absences_after_outage
from recorded_cluster import HOUR, MINUTE, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(
        ["shop-1", "payment-1"], {"payment-1": '[{ paths = ["LOGS/*.log", "LOGS/volume/database.log"] }]'}
    ) as cluster:
        start = get_past_second(3 * HOUR)
        for name in cluster.node_names:
            cluster.append_lines(name, [format_event(start, name[:-2], "listening")])
        cluster.append_lines(
            "payment-1",
            [format_event(start + minute * MINUTE, "database", "checkpoint complete") for minute in range(180)],
            "volume/database.log",
        )
        cluster.start_agents()
        return check_absences_after_outage(cluster, is_control)


run_main(check_behaviour)
