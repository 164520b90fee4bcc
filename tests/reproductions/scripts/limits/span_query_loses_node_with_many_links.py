"""1497. A query that needs spans asks for the links of all its candidates at once, and loses a healthy node and the
whole count if they exceed 262,144.

270 traces each make 1,000 calls, whose proxy logs only the call's request ID. With `--control`, there are 250
traces.
"""

import time

from limit_cluster import Cluster, describe_result, format_event, format_request_id, format_trace_id, run_main

CALLS_PER_TRACE = 1_000


def reproduce(is_control):
    trace_count = 250 if is_control else 270
    with Cluster(["service", "proxy"], defaults="limits.scan_threads = 2") as cluster:
        start = time.time() - 1800
        with (
            open(cluster.get_log_path("service"), "w") as service_file,
            open(cluster.get_log_path("proxy"), "w") as proxy_file,
        ):
            for call in range(trace_count * CALLS_PER_TRACE):
                seconds, request_id = start + call / 1000, format_request_id(call)
                service_file.write(
                    format_event(
                        seconds, trace_id=format_trace_id(call // CALLS_PER_TRACE), request_id=request_id, msg="called"
                    )
                )
                proxy_file.write(format_event(seconds, request_id=request_id, msg="proxied"))
        cluster.start_agents()
        cluster.wait_until_indexed()
        result = cluster.run_query("traces", "{called}", "--value", "duration")
    print(f"expected: a count of {trace_count}, or the end of the window on both nodes")
    print(f"observed: {describe_result(result)}")
    return result["count"]["total"] == 0 or any(node["status"] == "missing" for node in result["coverage"]["nodes"])


run_main(reproduce)
