"""1708. A source's `path_pattern` starts with /var/log/pods, as its `paths` do. Once the pod's log is kept, the pattern
no longer matches, and its fields are gone. The control does not delete the pod.
"""

# needs: root

import os
import time

from source_host import Container, create_single_node, run_main, start_sidecar, wait_until


def check_behaviour(is_control):
    container = Container("team-shop", "cart-0", "payment")
    container.write_lines(*[f"ERROR charge {number} failed" for number in range(10)])
    source = (
        "paths = ['/var/log/pods/*/*/*.log']\npath_pattern = "
        "'/var/log/pods/team-(?P<team>[a-z]+)_[^/]+/(?P<service>[^/]+)/'"
    )
    fleet = create_single_node([source], "kubernetes.kept_pod_logs = '/var/log/pods'")
    fleet.start_agent()
    start_sidecar()
    wait_until("the log is linked", lambda: os.path.exists(container.get_mirror_path("links")))
    filters = ("team:shop", "service:payment")
    if [fleet.search_lines(text).count for text in filters] != [10, 10]:
        raise RuntimeError("both filters must find the 10 lines of the running pod")
    if not is_control:
        container.delete_pod()
        wait_until("the log is kept", lambda: os.path.exists(container.get_mirror_path("kept")))
    time.sleep(1)
    results = {text: fleet.search_lines(text) for text in filters}
    return (
        all(result.count == 10 for result in results.values()),
        "10 lines for each filter",
        "; ".join(f"{text}: {result.describe()}" for text, result in results.items())
        + f"; `failed`: count {fleet.search_lines('failed').count}",
    )


run_main(check_behaviour)
