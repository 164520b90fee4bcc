"""1455. A node that pauses during a join on owners stays `stalled` in all later revisions, although it answers long
before the final one.

In a fleet of 70, eight nodes pause for 0.9 s at a time during the first 6 s of each trial. One node decodes a large
archive, and so keeps the queries open. The control has the same pauses, and a pattern that the coordinator joins
without owners.
"""

# seconds: 180
# stall timeout: default
# varies: race

import bz2
import os
import random
import threading
import time

from fault_cluster import Cluster, format_line, get_micros, read_records, run_reproduction

NODE_COUNT, TRACE_COUNT, PAUSE_SECONDS, MIN_RECOVERY_SECONDS, TRIAL_COUNT = 70, 2900, 6, 3, 3


def run_trial(cluster, is_control, archive):
    names, pause_end = cluster.node_names, time.time() + PAUSE_SECONDS
    with open(f"{cluster.get_log_directory(names[0])}/archive.tmp", "wb") as file:
        file.write(archive)
    os.rename(file.name, f"{cluster.get_log_directory(names[0])}/batch-{get_micros()}.log.1.bz2")

    def pause_repeatedly(name):
        while time.time() < pause_end - 1.5:
            time.sleep(random.uniform(0.2, 0.6))
            cluster.pause_agent(name)
            time.sleep(0.9)
            cluster.resume_agent(name)

    def run_query(delay):
        time.sleep(delay)
        start = time.time()
        records = read_records(
            cluster.start_query(
                "traces", "{started}", *["--sort", "duration"] * (not is_control), "--limit", "5", "--revisions"
            )
        )
        summaries = [record for record in records if record["type"] == "summary"]
        stalled = [
            {node["node"] for node in summary["coverage"]["nodes"] if node.get("reason") == "stalled"} & set(victims)
            for summary in summaries
        ]
        recovery_seconds = start + summaries[-1]["stats"]["elapsed_ms"] / 1000 - pause_end
        results.append((recovery_seconds, sorted(stalled[-1] & stalled[-2]) if len(stalled) > 1 else []))

    victims, results = random.sample(names[4:], 8), []
    threads = [threading.Thread(target=pause_repeatedly, args=(name,)) for name in victims]
    threads += [threading.Thread(target=run_query, args=(index * 0.4,)) for index in range(10)]
    for thread in threads:
        thread.start()
    while time.time() < pause_end:
        cluster.run_query("search", f"not node:{names[0]} started", "--limit", "0")
    for thread in threads:
        thread.join()
    return [result for result in results if result[0] > MIN_RECOVERY_SECONDS]


def reproduce(is_control):
    names = [f"node-{index}" for index in range(NODE_COUNT)]
    with Cluster(names, defaults="limits = { scan_threads = 1, network_threads = 1 }") as cluster:
        start = get_micros() - 600 * 10**6
        for index, name in enumerate(names):
            cluster.append_lines(
                name,
                (
                    format_line(
                        start + trace * 10**5 + index,
                        "step" if trace % NODE_COUNT != index else "started",
                        trace_id=f"{trace + (1 << 127):032x}",
                    )
                    for trace in range(TRACE_COUNT)
                    if (trace - index) % NODE_COUNT < 3
                ),
            )
        cluster.start_agents()
        cluster.set_coordinators(names[1:4])
        cluster.wait_until_indexed()
        results = []
        for trial in range(TRIAL_COUNT):
            member = bz2.compress(
                "".join(format_line(start + index, f"batch {trial} row {index}") for index in range(20_000)).encode()
            )
            results += run_trial(cluster, is_control, member * 350)
            if any(nodes for _, nodes in results):
                break
        if not results:
            raise RuntimeError(f"no query stayed open for {MIN_RECOVERY_SECONDS} s after the last pause")
        failures = [f"{nodes} {seconds:.0f} s after the last pause" for seconds, nodes in results if nodes]
        return (
            not failures,
            "each paused node is in the final revision, which starts seconds after the last pause",
            f"{len(failures)} of {len(results)} final revisions name a recovered node `stalled`: {failures[:3]}",
        )


run_reproduction(reproduce)
