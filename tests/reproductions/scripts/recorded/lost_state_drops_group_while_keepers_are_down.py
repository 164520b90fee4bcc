"""1410. A node loses its state while the three peers that get each version of its list are down.

A user of `default` must not read a grouped log that has moved to a neutral name. With --all-down, all peers are down at
the node's start, and the query comes from the first one that returns. The control keeps the state.
"""

# seconds: 15

import os
import shutil
import signal
import sys
from pathlib import Path

from recorded_cluster import MINUTE, SECOND, Cluster, format_event, get_past_second, run_main, wait_until

LINE_COUNT = 50
NODE, PEERS = "payment-1", [f"shop-{number}" for number in range(6)]
SOURCES = '[{ paths = ["LOGS/payments/*"], group = "payments" }, { paths = ["LOGS/archive/*"] }]'


def check_behaviour(is_control):
    with Cluster([NODE, *PEERS], {NODE: SOURCES}) as cluster:
        start = get_past_second(30 * MINUTE)
        lines = [format_event(start + number * SECOND, None, "card authorized") for number in range(LINE_COUNT)]
        cluster.append_lines(NODE, lines, "payments/cards.log")
        cluster.run_operator("user", "add", "limited", "--groups", "default")
        cluster.start_agents(PEERS)
        cluster.start_agents([NODE])

        def list_holders(file_name):
            paths = {name: Path(f"{cluster.root}/state/{name}/files/{file_name}") for name in PEERS}
            return {name for name, path in paths.items() if path.exists() and b"payments" in path.read_bytes()}

        def is_list_stored():
            # A peer that was among the first three to answer becomes secondary with the next version of the list.
            cluster.append_lines(NODE, [format_event(get_past_second(0), None, "polled")], "archive/other.log")
            secondary_names = list_holders("secondary-log-records-v1")
            return len(secondary_names | list_holders("log-records-v1")) == len(PEERS) and secondary_names

        wait_until(is_list_stored, "all peers keep the list", 120)
        witness = min(list_holders("secondary-log-records-v1"))
        stopped_peers = PEERS if "--all-down" in sys.argv else list_holders("log-records-v1") - {witness}
        for name in [NODE, *stopped_peers]:
            cluster.stop_agent(name, signal.SIGKILL)
        os.rename(cluster.get_log_path(NODE, "payments/cards.log"), cluster.get_log_path(NODE, "archive/saved.log"))
        if not is_control:
            shutil.rmtree(f"{cluster.root}/state/{NODE}")
        cluster.start_agents([NODE])
        if witness in stopped_peers:
            cluster.start_agents([witness])
        selection = ["--nodes", NODE, "--coordinator", witness]
        result = cluster.run_query("search", "authorized", *selection, user="limited")
        wait_until(
            lambda: cluster.run_query("stats", "authorized", *selection).count["total"] == LINE_COUNT,
            "the node answers",
        )
    return not result.records, f"the user of `default` finds {result.count['total']} of {LINE_COUNT} lines"


run_main(check_behaviour)
