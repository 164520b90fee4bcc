"""2775. Nodes that share no file get an `inventory` gap while old logs of under 64 bytes with equal first lines grow.

No file is created after the agents' start. With --control, the first line has over 64 bytes.
"""

# varies: race

import itertools
import threading
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

NODE_NAMES, LOG_COUNT = ["a", "b", "c", "d"], 2000


def reproduce(is_control):
    with Cluster(NODE_NAMES) as cluster:
        for index, name in enumerate(NODE_NAMES):
            cluster.append_lines(name, [format_line(get_micros() - 10**7 + index, "failed")])
        first_line = "job started" + " with the default settings of the nightly export of all orders" * is_control
        for number in range(LOG_COUNT):
            cluster.append_lines(NODE_NAMES[number % 4], [first_line + "\n"], f"job{number:05d}x.log")
        cluster.start_agents()
        cluster.wait_until_indexed()
        time.sleep(3)
        is_finished = threading.Event()

        def grow_logs():
            for number in itertools.takewhile(lambda _: not is_finished.wait(0.005), range(LOG_COUNT)):
                line = f"job {number} has exported all orders of the day, and has sent its report\n"
                cluster.append_lines(NODE_NAMES[number % 4], [line], f"job{number:05d}x.log")

        writer = threading.Thread(target=grow_logs)
        writer.start()
        try:
            time.sleep(0.3)
            summaries = [cluster.run_query("search", "failed", "--stall-timeout", "20s")[1][-1] for _ in range(20)]
        finally:
            is_finished.set()
            writer.join()
        flagged = [summary for summary in summaries if summary["status"] != "complete"]
        return (
            not flagged,
            "no `inventory` gap",
            f"{len(flagged)} of {len(summaries)} queries have one: {describe_summary((flagged or summaries)[0])}",
        )


run_reproduction(reproduce)
