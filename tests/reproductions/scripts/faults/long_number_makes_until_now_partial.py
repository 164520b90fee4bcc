"""2350. On a healthy node, `--until now` is often `partial` if a growing log without timestamps has a ten-digit number
in its first lines.

The control's numbers have six digits.
"""

# seconds: 30
# varies: race

import random
import threading
import time

from fault_cluster import Cluster, run_reproduction


def reproduce(is_control):
    first_number, is_finished, generator = 10 ** (5 if is_control else 9) * 4, threading.Event(), random.Random(1)
    with Cluster(["coordinator", "worker"]) as cluster:

        def write_lines():
            number = first_number
            while not is_finished.wait(0.002):
                number += 1
                cluster.append_lines("worker", [f"order {number} done\n"], "job.log")

        writer, statuses = threading.Thread(target=write_lines), []
        writer.start()
        try:
            cluster.set_coordinators(["coordinator"])
            cluster.start_agents()
            time.sleep(2)
            deadline = time.time() + 25
            while time.time() < deadline and statuses.count("partial") < 3:
                time.sleep(generator.random())
                statuses.append(cluster.run_query("search", "done", "--until", "now")[1][-1]["status"])
        finally:
            is_finished.set()
            writer.join()
        partial_count = statuses.count("partial")
        return partial_count < 2, "complete results", f"{partial_count} of {len(statuses)} results are partial"


run_reproduction(reproduce)
