"""1258. After a node is rebuilt from an image whose log has the lines of the image's build, the lost lines are
`certain` absences.

The node was enrolled by this release. The control restarts it with its disk.
"""

# seconds: 30

from rebuilt_node import check_absences_after_outage
from recorded_cluster import DAY, SECOND, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(["shop-1", "payment-1"]) as cluster:
        build_time = get_past_second(20 * DAY)
        for name in cluster.node_names:
            image_lines = [
                format_event(build_time + index * SECOND, name[:-2], message)
                for index, message in enumerate(["listening", "smoke test passed", "stopping"])
            ]
            cluster.append_lines(name, image_lines)
        cluster.start_agents()
        return check_absences_after_outage(cluster, is_control, image_lines)


run_main(check_behaviour)
