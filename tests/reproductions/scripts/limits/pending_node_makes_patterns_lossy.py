"""2043. If one node is still pending at the timeout, `patterns` of 90,000 templates is lossy, and says "too many
templates".

Up to 100,000 are counted exactly. Nodes `a` and `b` log the same 90,000 user names, and `a` 200 rare messages.
`small-1`, with ten lines, is paused for longer than `--timeout`, within the stall timeout. `--control` has no pause.
"""

# varies: race

import os
import signal
import time

from limit_cluster import Cluster, describe_result, format_time, format_word, run_main

NAME_COUNT, RARE_COUNT = 90_000, 200


def write_logs(cluster):
    start = time.time() - NAME_COUNT - 3600
    for node in cluster.node_names:
        with open(cluster.get_log_path(node), "w") as file:
            for index in range(NAME_COUNT if node in ("a", "b") else 10):
                name = "".join(chr(107 + index // 10**digit % 10) for digit in range(6))
                file.write(f"{format_time(start + index)} INFO user {name} logged in host={node}\n")
                if node == "a" and index % (NAME_COUNT // RARE_COUNT) == 0:
                    words = " ".join(format_word(index * 7919 + offset * 104729, 5) for offset in range(4))
                    file.write(f"{format_time(start + index)} INFO {words}\n")


def reproduce(is_control):
    with Cluster(["a", "b", "small-0", "small-1"], defaults="limits.scan_threads = 2") as cluster:
        write_logs(cluster)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if not is_control:
            os.kill(cluster.processes["small-1"].pid, signal.SIGSTOP)
        result = cluster.collect_records(
            "patterns", "--since=all", "--limit=1000", "--coordinator=a", "--timeout=8s", "--stall-timeout=60s"
        )
    dropped_count = result["count"]["total"] - sum(row["count"] for row in result["records"])
    print('expected: all events of the covered nodes are in rows, and no reason "too many templates"')
    print(f"observed: {dropped_count} events are in no row; {describe_result(result)}")
    return dropped_count > 0 or "too many templates" in (result.get("reason") or "")


run_main(reproduce)
