"""Bug 2602: with revisions, short pauses keep a query on owners from ever covering all nodes.

One node after another pauses for 1 s, far below the `--stall-timeout`. Without `--revisions`, a query of spans waits
for them and is `complete`. With `--revisions`, as in a terminal, each pass drops the sender that is silent for 300 ms,
and the next pass repeats all the work and drops another. The timeout is five times what the query took without
revisions, as 60 s is for a query of 12 s. At that timeout the result is `truncated`, and nodes that never stalled are
`missing`.

The control has the same pauses and no `--revisions`.
"""

# seconds: 60
# varies: latency

import itertools
import threading
import time
from contextlib import contextmanager

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

TRACE_COUNT, NODES_PER_SERVICE = 480_000, 6
PAUSE_SECONDS, TIMEOUT_FACTOR = 1, 5
ARGUMENTS = ["traces", "{service:checkout} > {service:payment}", "--stall-timeout", "30s"]


def write_logs(cluster):
    start = get_micros() - 2400 * 10**6
    for node_index, name in enumerate(cluster.node_names[1:]):
        is_callee, lines = name.startswith("payment"), []
        for index in range(node_index % NODES_PER_SERVICE, TRACE_COUNT, NODES_PER_SERVICE):
            fields = {"service": name.split("-")[0], "trace_id": f"ab{index:030x}", "span_id": f"c{index:015x}"}
            if is_callee:
                fields |= {"span_id": f"d{index:015x}", "parent_span_id": fields["span_id"]}
            for offset in (1000, 2000) if is_callee else (0, 3000):
                lines.append(format_line(start + index * 4000 + offset, "working", **fields))
        cluster.append_lines(name, lines)


@contextmanager
def pause_nodes_in_turn(cluster, interval_seconds):
    stop_event = threading.Event()

    def inject_pauses():
        for name in itertools.cycle(cluster.node_names[1:]):
            if stop_event.wait(interval_seconds):
                return
            cluster.pause_agent(name)
            time.sleep(PAUSE_SECONDS)
            cluster.resume_agent(name)

    thread = threading.Thread(target=inject_pauses)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def measure_query(cluster, *flags):
    """Returns the summaries of all revisions, and the duration in seconds."""
    start = time.monotonic()
    records = cluster.run_query(*ARGUMENTS, *flags, timeout=900)[1]
    return [record for record in records if record["type"] == "summary"], time.monotonic() - start


def reproduce(is_control):
    names = [f"{service}-{index}" for service in ("checkout", "payment") for index in range(NODES_PER_SERVICE)]
    with Cluster(["coordinator", *names], defaults="limits = { scan_threads = 1, network_threads = 1 }") as cluster:
        write_logs(cluster)
        cluster.start_agents()
        cluster.wait_until_indexed()
        cluster.set_coordinators(["coordinator"])
        interval_seconds = measure_query(cluster, "--timeout", "5m")[1] / 3
        with pause_nodes_in_turn(cluster, interval_seconds):
            summaries, plain_seconds = measure_query(cluster, "--timeout", "5m")
        if summaries[-1]["status"] != "complete":
            raise RuntimeError(f"the query without revisions has {describe_summary(summaries[-1])}")
        flags = ["--timeout", f"{round(TIMEOUT_FACTOR * plain_seconds)}s", *["--revisions"] * (not is_control)]
        with pause_nodes_in_turn(cluster, interval_seconds):
            summaries, seconds = measure_query(cluster, *flags)
    return (
        summaries[-1]["status"] == "complete" and summaries[-1]["count"]["total"] == TRACE_COUNT,
        f"status=complete count={TRACE_COUNT}, which took {plain_seconds:.1f} s without revisions",
        f"{describe_summary(summaries[-1])} after {seconds:.1f} s and {len(summaries)} revisions with {flags}",
    )


run_reproduction(reproduce)
