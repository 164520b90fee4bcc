"""2561. The groups that peers return do not close an undated log in a source that states its own group.

The agent has seen a log of `payments` move to a source with `group = "default"`, and then loses its state. A user of
`default` must not read it, and a user of `payments` must. With --control, its lines have timestamps.
"""

import os
import shutil
import signal
from pathlib import Path

from recorded_cluster import MINUTE, Cluster, format_event, format_time, get_past_second, run_main, wait_until

LINE_COUNT = 500
SOURCES = '[{ paths = ["LOGS/payments/*"], group = "payments" }, { paths = ["LOGS/archive/*"], group = "default" }]'


def check_behaviour(is_control):
    with Cluster(["payment-1", "shop-1"], {"payment-1": SOURCES}) as cluster:
        start = get_past_second(30 * MINUTE)
        prefix = f"{format_time(start)} INFO " if is_control else ""
        lines = [f"{prefix}card authorized order={number}" for number in range(LINE_COUNT)]
        cluster.append_lines("payment-1", lines, "payments/cards.log")
        cluster.append_lines("shop-1", [format_event(start, "shop", "listening")])
        for group in "default", "payments":
            cluster.run_operator("user", "add", f"{group}-user", "--groups", group)
        cluster.start_agents()
        record = Path(f"{cluster.root}/state/shop-1/files/log-records-v1")
        wait_until(lambda: record.exists() and b"payments" in record.read_bytes(), "shop-1 keeps the groups")
        os.rename(*(cluster.get_log_path("payment-1", name) for name in ("payments/cards.log", "archive/saved.log")))

        def count_lines(group):
            return cluster.run_query("stats", "authorized", user=f"{group}-user")

        if (count_lines("default").count["total"], count_lines("payments").count["total"]) != (0, LINE_COUNT):
            raise RuntimeError("the moved log has lost its group before the loss of state")
        cluster.stop_agent("payment-1", signal.SIGTERM)
        shutil.rmtree(f"{cluster.root}/state/payment-1")
        cluster.start_agents(["payment-1"])
        outsider, owner = count_lines("default"), count_lines("payments")
    return outsider.count["total"] == 0 and owner.count["total"] == LINE_COUNT, (
        f"of {LINE_COUNT} lines of `payments`, the user of `default` finds {outsider.describe_count()}, and the user "
        f"of `payments` {owner.describe_count()}"
    )


run_main(check_behaviour)
