"""2621. One user's running export keeps a proxy's link memory, so no other broad pattern is `complete` until it ends.

The proxy logs 1.5 million request IDs in the window, of the 2 million that a query may link. The export's reader
takes 2 MB a second and never stops. --control ends the export before the other user's query.
"""

# seconds: 45
# varies: latency

import subprocess
import threading
import time

from limit_cluster import Cluster, describe_result, format_request_id, format_time, format_trace_id, run_main

REQUESTS_PER_SECOND, DURATION_SECONDS = 750, 2000
PATTERN = "{access}"
TIMEOUT = "20s"
READ_BYTES, READ_PERIOD_SECONDS = 200_000, 0.1


def write_logs(cluster):
    start = time.time() - 2400
    with open(cluster.get_log_path("proxy"), "w") as proxy, open(cluster.get_log_path("gateway"), "w") as gateway:
        for second in range(DURATION_SECONDS):
            prefix = f'{{"time":"{format_time(start + second)}","request_id":'
            for number in range(second * REQUESTS_PER_SECOND, (second + 1) * REQUESTS_PER_SECOND):
                line = f'{prefix}"{format_request_id(number)}"'
                proxy.write(f'{line},"msg":"access"}}\n')
                gateway.write(f'{line},"msg":"begin","trace_id":"{format_trace_id(number)}"}}\n')


def read_steadily(stream):
    while stream.read(READ_BYTES):
        time.sleep(READ_PERIOD_SECONDS)


def reproduce(is_control):
    with Cluster(["gateway", "proxy"], user_names=["analyst"]) as cluster:
        write_logs(cluster)
        cluster.start_agents()
        cluster.wait_until_indexed()
        query = ["traces", PATTERN, "-n", "0", "--timeout", TIMEOUT]
        alone = cluster.run_query(*query)
        if alone["exit_code"] != 0:
            raise RuntimeError(f"the query is not complete without the export: {describe_result(alone)}")
        command = cluster.build_command("traces", PATTERN, "--limit", "all", user="analyst")
        export = subprocess.Popen(command, stdout=subprocess.PIPE)
        try:
            if not export.stdout.read(1):
                raise RuntimeError("the export has no output")
            threading.Thread(target=read_steadily, args=[export.stdout], daemon=True).start()
            if is_control:
                export.kill()
            result = cluster.run_query(*query)
        finally:
            export.kill()
            export.wait()
    print(f"observed: alone {describe_result(alone)}")
    print(f"observed: then {describe_result(result)}")
    return result["exit_code"] != 0 or result["count"]["total"] != alone["count"]["total"]


run_main(reproduce)
