"""1519. A log that is deleted during the first listing after a reload gets a `deleted` gap of 1 µs, at its modification
time.

Each round reloads the agent with `index.enabled = false` while a client queries it, and deletes one listed rotation a
few milliseconds later. --control deletes it a second later.
"""

# varies: race

import os
import random
import signal
import threading
import time

from single_node import Cluster, count_window, create_lines, run_check, write_log

FILE_COUNT = 300


def check(root, is_control):
    rng, start_time, path = random.Random(1), time.time() - 1000 * (FILE_COUNT + 1), f"{root}/logs/app.log"
    for index in range(FILE_COUNT + 1):
        write_log(
            path + f".{FILE_COUNT - index}" * (index < FILE_COUNT),
            create_lines(start_time + 1000 * index, 100),
            start_time + 1000 * index + 100,
        )
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    is_done = threading.Event()

    def run_queries():
        while not is_done.is_set():
            cluster.run_query("search", "-n", "5", "--since", "all", "*")

    thread = threading.Thread(target=run_queries)
    thread.start()

    def reload_config(settings):
        cluster.write_config([path], settings)
        cluster.process.send_signal(signal.SIGHUP)

    try:
        for round_index in range(20 if is_control else 100):
            reload_config("")
            time.sleep(0.3)
            reload_config("index.enabled = false")
            time.sleep(1 if is_control else rng.uniform(0.002, 0.04))
            index = 2 * round_index + 1
            os.remove(f"{path}.{FILE_COUNT - index}")
            time.sleep(0.2)
            observed = count_window(cluster, start_time + 1000 * index + 20, start_time + 1000 * index + 80)
            is_correct = observed == ("partial", 0, ["deleted"]) if is_control else bool(observed[2])
            if not is_correct:
                break
    finally:
        is_done.set()
        thread.join()
    return "a gap in each round", f"(status, count, gaps) = {observed} in round {round_index + 1}", is_correct


run_check(check)
