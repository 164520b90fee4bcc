"""2042. A pattern whose IDs exceed a node's link memory has no match and a `missing` healthy node, though a later
`since` fits.

The gateway logs 240,000 request IDs, and checkout their pairs. With 12 MiB of `query_memory`, the gateway cannot link
all. With `--export`, it has 24 MiB, which is enough, but another user's export holds that memory. `--control` searches
only the last quarter, or has no export.
"""

# seconds: 30

import subprocess
import sys
import threading
import time

from limit_cluster import Cluster, describe_result, format_request_id, format_time, format_trace_id, run_main

HAS_EXPORT = "--export" in sys.argv
REQUEST_COUNT, LOG_SECONDS, PATTERN = 240_000, 2400, "{served} and {started}"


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


def read_slowly(stream):
    while stream.read(1 << 16):
        time.sleep(0.03)


def start_export(cluster):
    command = cluster.build_command("traces", PATTERN, "--limit=all", "--coordinator=checkout", user="bob")
    export = cluster.processes["export"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert export.stdout.read(1000)
    threading.Thread(target=read_slowly, args=(export.stdout,), daemon=True).start()


def reproduce(is_control):
    defaults = f'limits.scan_threads = 2\nlimits.query_memory = "{24 if HAS_EXPORT else 12} MiB"'
    with Cluster(["checkout", "gateway"], user_names=["bob"], defaults=defaults) as cluster:
        start = time.time() - LOG_SECONDS - 120
        write_logs(cluster, start)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if HAS_EXPORT and not is_control:
            start_export(cluster)
        since = format_time(start + (LOG_SECONDS * 3 / 4 if is_control and not HAS_EXPORT else -1))
        result = cluster.run_query(
            "traces", PATTERN, "--limit=5", f"--since={since}", "--timeout=30s", "--coordinator=checkout"
        )
    print("expected: matches from a later `since` on, and no missing node")
    print(f"observed: {describe_result(result)}")
    return result["count"]["total"] == 0 or any(node["status"] == "missing" for node in result["coverage"]["nodes"])


run_main(reproduce)
