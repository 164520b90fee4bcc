"""1410. A grouped log moves to a neutral name in an ungrouped source, and the node loses its state.

A user of `default` must read the other moved log, without a gap, and not that one. The control keeps the state.
"""

import os
import shutil
import signal

from recorded_cluster import MINUTE, SECOND, Cluster, format_event, get_past_second, run_main, wait_until

LINE_COUNT = 500
SOURCES = '[{ paths = ["LOGS/payments/*"], group = "payments" }, { paths = ["LOGS/web/*", "LOGS/archive/*"] }]'


def check_behaviour(is_control):
    with Cluster(["payment-1", "shop-1"], {"payment-1": SOURCES}) as cluster:
        start = get_past_second(30 * MINUTE)
        messages = {"payments/cards.log": "card authorized", "web/access.log": "page served"}
        for file_name, message in messages.items():
            lines = [format_event(start + number * SECOND, None, message, order=number) for number in range(LINE_COUNT)]
            cluster.append_lines("payment-1", lines, file_name)
        cluster.append_lines("shop-1", [format_event(start, "shop", "listening")])
        cluster.run_operator("user", "add", "limited", "--groups", "default")
        cluster.start_agents()
        peer_record = f"{cluster.root}/state/shop-1/files/log-records-v1"

        def is_record_stored():
            if not os.path.exists(peer_record):
                return False
            with open(peer_record, "rb") as file:
                return b"payment-1" in file.read()

        wait_until(is_record_stored, "shop-1 keeps the list of payment-1")
        cluster.stop_agent("payment-1", signal.SIGTERM)
        for file_name, target in zip(messages, ["archive/saved.log", "archive/other.log"], strict=True):
            os.rename(cluster.get_log_path("payment-1", file_name), cluster.get_log_path("payment-1", target))
        if not is_control:
            shutil.rmtree(f"{cluster.root}/state/payment-1")
        cluster.start_agents(["payment-1"])
        grouped, ungrouped = (cluster.run_query("search", word, user="limited") for word in ("authorized", "served"))
        wait_until(lambda: cluster.run_query("stats", "authorized").count["total"] == LINE_COUNT, "payment-1 answers")
    return not grouped.records and ungrouped.is_exact and ungrouped.count["total"] == LINE_COUNT, (
        f"the user of `default` finds {grouped.count['total']} of {LINE_COUNT} lines of `payments`, and of "
        f"their own {LINE_COUNT}: {ungrouped.describe_count()}"
    )


run_main(check_behaviour)
