"""1716. A static pod's last line is written in the second of its last rotation. When the pod returns and ends again,
`keep-pod-logs` renames the earlier 0.log onto that kept rotation, and so destroys it. The control writes the last line
2 s after the rotation.
"""

# needs: root

import os
import time

from source_host import Container, create_single_node, run_main, start_sidecar, wait_until


def check_behaviour(is_control):
    start_sidecar()
    for run in range(2):
        container, now = Container("kube-system", "etcd-node", "etcd", uid="ab" * 16), time.time() - 100 + 50 * run
        container.write_lines(f"INFO run {run} before the rotation", seconds=now)
        container.rotate_log(now)
        container.write_lines(f"INFO run {run} after the rotation", seconds=now + 2 * is_control)
        os.utime(container.path, (now, now + 2 * is_control))
        wait_until("the log is linked", lambda: os.path.exists(container.get_mirror_path("links")))
        time.sleep(1)
        container.delete_pod()
        wait_until("the log is kept", lambda: not os.path.exists(container.get_mirror_path("links")))
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log"]'], "kubernetes.kept_pod_logs = '/var/log/pods'")
    fleet.start_agent()
    result = fleet.search_lines("rotation")
    return result.count == 4, "all 4 lines are kept", result.describe()


run_main(check_behaviour)
