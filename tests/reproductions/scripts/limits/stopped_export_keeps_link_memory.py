"""2625. An export whose reader has stopped, as in a pager, keeps a node's link memory although another query waits.

Promise 5 ends such a query after 3 s. The proxy logs 1.5 million request IDs. --control ends the export first.
"""

# seconds: 45
# varies: latency

import subprocess
import time

from limit_cluster import Cluster, describe_result, format_request_id, format_time, format_trace_id, run_main

REQUESTS_PER_SECOND, DURATION_SECONDS = 750, 2000
PATTERN = "{access}"
TIMEOUT = "30s"


def write_logs(cluster):
    start = time.time() - 2400
    with open(cluster.get_log_path("proxy"), "w") as proxy, open(cluster.get_log_path("gateway"), "w") as gateway:
        for second in range(DURATION_SECONDS):
            prefix = f'{{"time":"{format_time(start + second)}","request_id":'
            for number in range(second * REQUESTS_PER_SECOND, (second + 1) * REQUESTS_PER_SECOND):
                line = f'{prefix}"{format_request_id(number)}"'
                proxy.write(f'{line},"msg":"access"}}\n')
                gateway.write(f'{line},"msg":"begin","trace_id":"{format_trace_id(number)}"}}\n')


def reproduce(is_control):
    with Cluster(["gateway", "proxy"], user_names=["analyst"]) as cluster:
        write_logs(cluster)
        cluster.start_agents()
        cluster.wait_until_indexed()
        options = ["--limit", "all", "--coordinator", "gateway"]
        export = subprocess.Popen(
            cluster.build_command("traces", PATTERN, *options, user="analyst"), stdout=subprocess.PIPE
        )
        try:
            if not export.stdout.read(1):
                raise RuntimeError("the export has no output")
            if is_control:
                export.kill()
            result = cluster.run_query("traces", PATTERN, "-n", "0", "--timeout", TIMEOUT)
        finally:
            export.kill()
            export.wait()
    print(f"observed: {describe_result(result)}")
    return result["exit_code"] != 0


run_main(reproduce)
