"""2087. A rebuilt node is `complete` without a gap while the peers that keep its list of files are down.

The node loses its logs and its state while those peers are down, and the query is for that node alone. With --control,
the peers stay up.
"""

# seconds: 60

import contextlib
import os
import shutil
import time

from trace_cluster import SECOND, Cluster, describe_count, format_event, get_past_second, run_main, wait_until

NODE, PEERS = "rebuilt-1", [f"peer-{number}" for number in range(5)]


def list_keepers(cluster):
    keepers = []
    for name in PEERS:
        with contextlib.suppress(OSError), open(f"{cluster.root}/state/{name}/files/log-records-v1", "rb") as file:
            keepers += [name] * (NODE.encode() in file.read())
    return keepers


def check_behaviour(is_control):
    with Cluster([NODE, *PEERS]) as cluster:
        start = get_past_second()
        cluster.append_lines(NODE, [format_event(start + index * SECOND, "api", "served") for index in range(100)])
        cluster.start_agents(PEERS)
        cluster.start_agents([NODE])
        wait_until(lambda: len(list_keepers(cluster)) >= 3, "three peers keep the list", 100)
        keepers = list_keepers(cluster)
        for name in [NODE, *([] if is_control else keepers)]:
            cluster.kill_agent(name)
        assert len(keepers) < len(PEERS)
        shutil.rmtree(f"{cluster.root}/state/{NODE}")
        os.remove(cluster.get_log_path(NODE))
        cluster.start_agents([NODE])
        time.sleep(5)
        _, summary = cluster.run_query(
            "search", "--since", "1h", "--nodes", NODE, "--coordinator", NODE, "-n", "0", "*"
        )
    reasons = [gap["reason"] for node in summary["coverage"]["nodes"] for gap in node.get("gaps", [])]
    is_correct = "deleted" in reasons or summary["status"] != "complete"
    return is_correct, f"100 lines are lost, keepers {keepers}: {describe_count(summary)}, gaps {reasons}"


run_main(check_behaviour, allowed_control_marks={"deleted"})
