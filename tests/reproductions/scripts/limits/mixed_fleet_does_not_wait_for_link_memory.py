"""2041. While one agent of the fleet runs 0.4.0, concurrent patterns no longer wait for link memory, and are
`truncated`.

The gateway logs 1.2 million request IDs, and the default `query_memory` holds those of one query. Three queries start
together. `payment` runs 0.4.0, and has no line that the pattern matches. `--old-coordinator` makes it the coordinator.
`--control` upgrades it too, and `--all-old` runs 0.4.0 on all nodes. `--small` has 240,000 IDs and 24 MiB, and needs
`--old-coordinator`.
"""

# needs: previous-binary
# seconds: 40
# varies: race

import os
import sys
import time

from limit_cluster import Cluster, describe_result, format_request_id, format_time, format_trace_id, run_main

HAS_DEFAULT_MEMORY = "--small" not in sys.argv
REQUEST_COUNT, LOG_SECONDS, QUERY_COUNT = 1_200_000 if HAS_DEFAULT_MEMORY else 240_000, 2400, 3
# A quarter of the default timeout.
MAX_WAIT_SECONDS = 15


def write_logs(cluster, start):
    with (
        open(cluster.get_log_path("gateway"), "w") as gateway_file,
        open(cluster.get_log_path("checkout"), "w") as checkout_file,
    ):
        for index in range(REQUEST_COUNT):
            prefix = f"{format_time(start + index * LOG_SECONDS / REQUEST_COUNT)} INFO"
            request_id = format_request_id(index)
            gateway_file.write(f"{prefix} served request_id={request_id}\n")
            checkout_file.write(f"{prefix} started trace_id={format_trace_id(index)} request_id={request_id}\n")
    with open(cluster.get_log_path("payment"), "w") as file:
        file.write(f"{format_time(start)} INFO charged trace_id={format_trace_id(0)}\n")


def reproduce(is_control):
    node_names = ["checkout", "gateway", "payment"]
    old_names = node_names if "--all-old" in sys.argv else [] if is_control else ["payment"]
    new_binary, old_binary = os.environ["INSITU_BINARY"], os.environ["INSITU_PREVIOUS_BINARY"]
    # The configs must be readable by both releases.
    os.environ["INSITU_BINARY"] = old_binary
    defaults = "limits.scan_threads = 2\n" + ("" if HAS_DEFAULT_MEMORY else 'limits.query_memory = "24 MiB"')
    with Cluster(node_names, defaults=defaults) as cluster:
        write_logs(cluster, time.time() - LOG_SECONDS - 120)
        for name in node_names:
            cluster.binary = old_binary if name in old_names else new_binary
            cluster.start_agent(name)
        cluster.binary = new_binary
        cluster.wait_until_indexed()
        coordinator = "payment" if "--old-coordinator" in sys.argv else "checkout"
        arguments = ["traces", "{served} and {started}", "--limit=5", "--until=now", f"--coordinator={coordinator}"]
        single = cluster.run_query(*arguments)
        assert single["status"] == "complete" and single["count"]["total"] == REQUEST_COUNT, describe_result(single)
        results = cluster.run_concurrent_queries(QUERY_COUNT, *arguments)
    print(f"expected: {QUERY_COUNT} complete results with {REQUEST_COUNT} matches")
    for result in results:
        print(f"observed: {describe_result(result)}")
    failures = [it for it in results if it["status"] != "complete" or it["count"]["total"] != REQUEST_COUNT]
    # A waiter that is never woken also ends after MAX_WAIT_SECONDS, but long after the queries that held the memory.
    holder_seconds = max((it["seconds"] for it in results if it not in failures), default=0)

    def has_waited_for_memory(result):
        lacks_memory = result["status"] == "truncated" and "more IDs to link than it has memory" in result["reason"]
        return lacks_memory and min(result["seconds"], holder_seconds) > MAX_WAIT_SECONDS

    if failures and all(map(has_waited_for_memory, failures)):
        raise RuntimeError(f"the other queries held the memory for over {MAX_WAIT_SECONDS} s")
    return bool(failures)


run_main(reproduce)
