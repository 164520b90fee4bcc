"""2643. `--from` lists a node as `complete` that each of two concatenated results has excluded.

The control reads only the first result.
"""

import time

from connector_cluster import Cluster, format_event, format_time, run_check


def check_behaviour(is_control):
    with Cluster(["a", "b", "c"]) as cluster:
        now = time.time()
        for node in cluster.node_names:
            cluster.append_log(node, format_event(now - 9000, "started") + format_event(now - 100, "failed"))
        cluster.start_agents()
        options = ["--since", format_time(now - 600), "--until", format_time(now), "--limit", "all", "-o", "ndjson"]
        path = f"{cluster.root}/saved.ndjson"
        with open(path, "wb") as file:
            for node in ["a"] if is_control else ["a", "b"]:
                file.write(cluster.run_command("search", "*", "--nodes", f"node:{node}", *options).stdout)
        summary = cluster.run_query("search", "failed", "--from", path)[1]
        node = next(node for node in summary["coverage"]["nodes"] if node["node"] == "c")
        return node["status"] != "complete", f"no saved result has searched c, and its coverage is {node}"


run_check(check_behaviour)
