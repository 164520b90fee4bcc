"""1719. A pod starts while the agent's watch is down, so its labels arrive after its first lines. A follower of that
label never prints them, although a search then finds them. The control keeps the API server up.
"""

# needs: root
# varies: race

import json
import os
import signal
import subprocess
import time

from source_host import ApiServer, Container, create_single_node, get_root, run_main, wait_until


def check_behaviour(is_control):
    api, path = ApiServer(), f"{get_root()}/follow.ndjson"
    os.makedirs("/var/log/pods")
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log"]'], api.settings + "kubernetes.pod_labels = true")
    fleet.start_agent()
    follower = subprocess.Popen(
        fleet.build_command("search", "pod_labels.app:cart", "--follow", "--since=1h"),
        stdout=open(path, "w"),
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    api.failure_code = None if is_control else 503
    time.sleep(0.5)
    container = Container("shop", "cart-0")
    api.set_pod(container, {"app": "cart"})
    time.sleep(0.5)
    container.write_lines(*[f"INFO early {number}" for number in range(5)])
    time.sleep(1.5)
    api.failure_code = None
    wait_until("the agent has the labels", lambda: fleet.search_lines("pod_labels.app:cart").count == 5)
    container.write_lines(*[f"INFO late {number}" for number in range(5)])
    time.sleep(2)
    follower.send_signal(signal.SIGINT)
    follower.wait()
    count = sum(json.loads(line)["type"] == "line" for line in open(path))
    return count == 10, "the follower prints 10 lines", f"it printed {count}, exit code {follower.returncode}"


run_main(check_behaviour)
