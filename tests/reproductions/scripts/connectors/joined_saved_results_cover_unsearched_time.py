"""2776. `--from` lists a node as `complete`, without a gap, for a time in which no concatenated result has searched it.

The result of the first 10 minutes has both nodes, and that of the next 10 has only `a`. In the control, it has both.
"""

import time

from connector_cluster import Cluster, format_event, format_time, run_check


def check_behaviour(is_control):
    with Cluster(["a", "b"]) as cluster:
        now = int(time.time())
        for node in cluster.node_names:
            events = [format_event(now - 9000, "started")] + [format_event(now - age, "failed") for age in (900, 300)]
            cluster.append_log(node, "".join(events))
        cluster.start_agents()
        path = f"{cluster.root}/saved.ndjson"
        with open(path, "wb") as file:
            for since, selection in [(now - 1200, []), (now - 600, [] if is_control else ["--nodes", "node:a"])]:
                window = ["--since", format_time(since), "--until", format_time(since + 600)]
                file.write(cluster.run_command("search", "*", *window, *selection, "-n", "all", "-o", "ndjson").stdout)
        window = ["--since", format_time(now - 1200), "--until", format_time(now)]
        records, summary = cluster.run_query("search", "node:b failed", "--from", path, *window)
        node = next(node for node in summary["coverage"]["nodes"] if node["node"] == "b")
        return len(records) == 2 or node["status"] != "complete" or bool(node["gaps"]), (
            f"{summary['status']} with {len(records)} of the 2 lines of b, whose coverage is {node}"
        )


run_check(check_behaviour)
