"""2563. An agent with a restored state serves queries before its first pongs have returned its groups.

A grouped log appears after the backup of the state, and moves to a neutral name. All peers answer throughout, and a
user of `default` repeats a count during each start. With --control, the state is deleted and not restored.
"""
# seconds: 40
# varies: race

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from recorded_cluster import MINUTE, Cluster, format_event, get_past_second, run_main, wait_until

LINE_COUNT = 50
MAX_START_COUNT = 15
PEERS = [f"shop-{number}" for number in range(1, 4)]
SOURCES = '[{ paths = ["LOGS/payments/*"], group = "payments" }, { paths = ["LOGS/archive/*"] }]'


def check_behaviour(is_control):
    with Cluster(["payment-1", *PEERS], {"payment-1": SOURCES}) as cluster:
        start, state_directory = get_past_second(30 * MINUTE), f"{cluster.root}/state/payment-1"
        cluster.append_lines("payment-1", [format_event(start, "shop", "served")], "archive/web.log")
        cluster.run_operator("user", "add", "limited", "--groups", "default")
        cluster.start_agents()
        cluster.stop_agent("payment-1", signal.SIGTERM)
        shutil.copytree(state_directory, f"{cluster.root}/backup")
        lines = [format_event(start, None, "card authorized", order=number) for number in range(LINE_COUNT)]
        cluster.append_lines("payment-1", lines, "payments/cards.log")
        cluster.start_agents(["payment-1"])
        records = [Path(f"{cluster.root}/state/{name}/files/log-records-v1") for name in PEERS]
        wait_until(lambda: all(it.exists() and b"payments" in it.read_bytes() for it in records), "peers keep groups")
        os.rename(*(cluster.get_log_path("payment-1", name) for name in ("payments/cards.log", "archive/saved.log")))
        leaks, is_finished = [], threading.Event()

        def repeat_count(coordinator):
            while not is_finished.is_set():
                result = cluster.run_query("stats", "authorized", "--coordinator", coordinator, user="limited")
                if result.count["total"]:
                    leaks.append(result.describe_count())

        with ThreadPoolExecutor(2 * len(PEERS)) as executor:
            futures = [executor.submit(repeat_count, name) for name in 2 * PEERS]
            try:
                start_count = 0
                while start_count < MAX_START_COUNT and not leaks:
                    cluster.stop_agent("payment-1", signal.SIGTERM)
                    shutil.rmtree(state_directory)
                    if not is_control:
                        shutil.copytree(f"{cluster.root}/backup", state_directory)
                    cluster.start_agents(["payment-1"])
                    start_count += 1
                    time.sleep(1)
            finally:
                is_finished.set()
            for future in futures:
                future.result()
        final = cluster.run_query("stats", "authorized", user="limited")
    return not leaks, (
        f"in {start_count} starts, the user of `default` finds lines of `payments` in {leaks}, and afterwards "
        f"{final.describe_count()}"
    )


run_main(check_behaviour)
