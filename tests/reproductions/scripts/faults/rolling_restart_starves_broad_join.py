"""1908. Each lost sender restarts a join on owners from its start, so a broad pattern gets no answer during a rolling
restart.

Eight nodes with 99.99% of the events stay up. The others restart one at a time, every 0.4 times the healthy query's
duration. With --pause, they pause for 1 s instead. With --control, the same nodes restart, but have no event of the
pattern.
"""

# seconds: 25
# stall timeout: default
# varies: latency

import os
import signal
import sys
import threading
import time

from fault_cluster import Cluster, describe_summary, get_micros, run_reproduction

TRACE_COUNT = 2_400_000
LARGE_NODES = [f"large{index}" for index in range(8)]
SMALL_NODES = [f"small{index}" for index in range(56)]
# The query's timeout and the time between two faults, as multiples of the healthy query's duration.
TIMEOUT_FACTOR, FAULT_PERIOD_FACTOR = 8, 0.4


def write_events(cluster, name, message, start, numbers):
    with open(f"{cluster.get_log_directory(name)}/app.log", "w") as file:
        file.writelines(
            f'{{"ts":{start + number // 2},"msg":"{message}",'
            f'"trace_id":"{number * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128:032x}"}}\n'
            for number in numbers
        )


def inject_faults(cluster, period, is_finished):
    for name in SMALL_NODES:
        if is_finished.wait(period):
            return
        if "--pause" in sys.argv:
            cluster.pause_agent(name)
            threading.Timer(1, cluster.resume_agent, [name]).start()
        else:
            cluster.stop_agent(name, signal.SIGTERM)
            cluster.spawn_agent(name)


def run_timed_query(cluster, timeout):
    start = time.time()
    summary = cluster.run_query(
        "traces", "{started} then {charged}", "--timeout", f"{round(timeout * 1000)}ms", timeout=300
    )[1][-1]
    return summary, time.time() - start


def reproduce(is_control):
    with Cluster(LARGE_NODES + SMALL_NODES, defaults="limits = { scan_threads = 1, network_threads = 1 }") as cluster:
        start = get_micros() // 1000 - 1_500_000
        for index, name in enumerate(LARGE_NODES):
            write_events(
                cluster,
                name,
                ["started", "charged"][index % 2],
                start + 1000 * (index % 2),
                range(index // 2 + 1, TRACE_COUNT + 1, 4),
            )
        for index, name in enumerate(SMALL_NODES):
            write_events(
                cluster,
                name,
                "idle" if is_control else "started",
                start,
                range(TRACE_COUNT + 1 + index, TRACE_COUNT + 281, 56),
            )
        cluster.set_coordinators(LARGE_NODES[:1])
        cluster.start_agents()
        cluster.wait_until_indexed()
        # Two cores make the join about as slow on any machine.
        cores = sorted(os.sched_getaffinity(0))[-2:]
        for name in LARGE_NODES:
            for thread_id in os.listdir(f"/proc/{cluster.agents[name].pid}/task"):
                os.sched_setaffinity(int(thread_id), cores)
        healthy_runs = [run_timed_query(cluster, 60) for _ in range(2)]
        if healthy_runs[-1][0]["count"]["total"] != TRACE_COUNT:
            raise RuntimeError(f"the healthy query failed: {describe_summary(healthy_runs[-1][0])}")
        healthy_seconds, is_finished = min(seconds for _, seconds in healthy_runs), threading.Event()
        injector = threading.Thread(
            target=inject_faults, args=(cluster, healthy_seconds * FAULT_PERIOD_FACTOR, is_finished)
        )
        injector.start()
        try:
            summary, seconds = run_timed_query(cluster, healthy_seconds * TIMEOUT_FACTOR)
        finally:
            is_finished.set()
            injector.join()
        covered_count = sum(
            bool(node["ranges"]) for node in summary["coverage"]["nodes"] if node["node"] in LARGE_NODES
        )
        return (
            summary["count"]["total"] == TRACE_COUNT and summary["status"] != "truncated",
            f"the {TRACE_COUNT} matches of the large nodes, which take {healthy_seconds:.1f} s without faults",
            (
                f"after {seconds:.1f} s: {summary['status']} ({summary.get('reason')}), "
                f"count={summary['count']['total']}, "
                f"returned={summary['returned']}, {covered_count} of {len(LARGE_NODES)} large nodes covered"
            ),
        )


run_reproduction(reproduce)
