"""1904. Nodes that share no file get an `inventory` gap while jobs create logs that start with the same line.

With --control, each log starts with another byte sequence.
"""

# varies: race

import itertools
import threading
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

NODE_NAMES = ["a", "b", "c", "d"]


def reproduce(is_control):
    with Cluster(NODE_NAMES) as cluster:
        for index, name in enumerate(NODE_NAMES):
            cluster.append_lines(name, [format_line(get_micros() - 10**7 + index, "failed")])
        cluster.start_agents()
        is_finished = threading.Event()

        def create_logs():
            for number in itertools.takewhile(lambda _: not is_finished.wait(0.002), range(3000)):
                prefix = f"{number:08d} " * is_control
                cluster.append_lines(
                    NODE_NAMES[number % 4],
                    [f"{prefix}nightly export job is starting, id={number:06d}\n"],
                    f"job{number:05d}x.log",
                )

        writer = threading.Thread(target=create_logs)
        writer.start()
        try:
            time.sleep(0.3)
            summaries = [cluster.run_query("search", "failed", "--stall-timeout", "20s")[1][-1] for _ in range(8)]
        finally:
            is_finished.set()
            writer.join()
        flagged = [
            summary
            for summary in summaries
            if any(node.get("reason") == "inventory" for node in summary["coverage"]["nodes"])
        ]
        return (
            not flagged,
            "no `inventory` gap",
            f"{len(flagged)} of {len(summaries)} queries have one: {describe_summary((flagged or summaries)[0])}",
        )


run_reproduction(reproduce)
