"""1362. A cloned machine runs a second agent under a node's name, in a network that reaches no peer, and results are
complete without its lines.

This is a stated assumption. In the control, the clone reaches the peers.
"""

# needs: root
import re
import shutil
import subprocess
from pathlib import Path

from recorded_cluster import MINUTE, Cluster, format_event, get_past_second, run_main


def check_behaviour(is_control):
    with Cluster(["gateway-1", "shop-1"]) as cluster:
        cluster.append_lines("clone", [format_event(get_past_second(MINUTE), "shop", "order placed")])
        cluster.start_agents()
        config_path = Path(
            shutil.copytree(f"{cluster.root}/installed/shop-1", f"{cluster.root}/installed/clone"), "agent.toml"
        )
        config = re.sub(r"(?m)^(metrics_)?listen = .*\n", "", config_path.read_text())
        config_path.write_text(
            f'listen = "{cluster.address}:24000"\n' + re.sub(r"/(logs|state)/shop-1", r"/\1/clone", config)
        )
        isolation = [] if is_control else ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
        command = [*isolation, cluster.binary, "agent", "--config", config_path]
        clone = cluster.start_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        assert clone.stdout.readline() == b"ready\n"
        result = cluster.run_query("search", "placed", "--coordinator", "gateway-1")
    return result.count[
        "total"
    ] == 1 or not result.is_exact, f"the clone has one line; the search gives {result.describe_count()}"


run_main(check_behaviour)
