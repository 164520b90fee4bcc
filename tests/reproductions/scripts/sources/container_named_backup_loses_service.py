"""1704. The rotations of a container named `backup` are taken for the `olddir` of a log POD/0.log, so they lose the
pod's service and labels. The control names the container `dump`.
"""

# needs: root

import time

from source_host import ApiServer, Container, create_single_node, run_main


def check_behaviour(is_control):
    api, container, now = ApiServer(), Container("shop", "postgres-0", "dump" if is_control else "backup"), time.time()
    api.set_pod(container, {"app": "postgres"})
    for number in range(3):
        container.write_lines(
            *[f"INFO dumped table {number} {row}" for row in range(10)], seconds=now - 100 + 10 * number
        )
        container.rotate_log(now - 99 + 10 * number)
    container.write_lines(*[f"INFO dumped table 3 {row}" for row in range(10)])
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log"]'], api.settings + "kubernetes.pod_labels = true")
    fleet.start_agent()
    time.sleep(1.5)
    if fleet.search_lines("dumped").count != 40:
        raise RuntimeError("the word must find all 40 lines")
    by_service, by_label = fleet.search_lines("service:postgres"), fleet.search_lines("pod_labels.app:postgres")
    services = sorted({line["service"] for line in fleet.search_lines("dumped").lines})
    return (
        by_service.count == 40 and by_label.count == 40,
        "40 lines for the service and for the label",
        f"service:postgres: {by_service.describe()}; pod_labels.app: {by_label.describe()}; services {services}",
    )


run_main(check_behaviour)
