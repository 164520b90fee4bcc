"""2565. Peers return no groups to a node that has lost only `files.state`, and it then overwrites their copy.

The agent never synchronizes that file, so a power loss can leave both copies empty, while `log-records-v1` is durable.
The script truncates them after a kill -9. With --control, the whole state directory is lost.
"""

import os
import shutil
from pathlib import Path

from recorded_cluster import MINUTE, Cluster, format_event, get_past_second, run_main, wait_until

LINE_COUNT = 500
SOURCES = '[{ paths = ["LOGS/payments/*"], group = "payments" }, { paths = ["LOGS/archive/*"] }]'


def check_behaviour(is_control):
    with Cluster(["payment-1", "shop-1"], {"payment-1": SOURCES}) as cluster:
        start, state_directory = get_past_second(30 * MINUTE), Path(f"{cluster.root}/state/payment-1")
        lines = [format_event(start, None, "card authorized", order=number) for number in range(LINE_COUNT)]
        cluster.append_lines("payment-1", lines, "payments/cards.log")
        cluster.append_lines("shop-1", [format_event(start, "shop", "listening")])
        cluster.run_operator("user", "add", "limited", "--groups", "default")
        cluster.start_agents()
        record = Path(f"{cluster.root}/state/shop-1/files/log-records-v1")
        wait_until(lambda: record.exists() and b"payments" in record.read_bytes(), "shop-1 keeps the groups")
        os.rename(*(cluster.get_log_path("payment-1", name) for name in ("payments/cards.log", "archive/saved.log")))
        if cluster.run_query("stats", "authorized", user="limited").count["total"]:
            raise RuntimeError("the moved log has lost its group before the fault")
        cluster.stop_agent("payment-1")
        if is_control:
            shutil.rmtree(state_directory)
        else:
            for path in state_directory.rglob("files.state"):
                os.truncate(path, 0)
        cluster.start_agents(["payment-1"])
        result = cluster.run_query("stats", "authorized", user="limited")
    return result.count["total"] == 0, f"the user of `default` finds {result.describe_count()} lines of `payments`"


run_main(check_behaviour)
