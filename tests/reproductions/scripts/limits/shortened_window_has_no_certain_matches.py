"""2124. Once a limit shortens the window of a `>` or `and not` pattern, `--certain` finds no match in the rest.

The same query on the range that the result states has thousands. --control keeps the default limits.
"""

import time

from limit_cluster import Cluster, describe_result, format_event, format_span_id, format_time, format_trace_id, run_main

TRACE_COUNT = 20000
PATTERNS = ["{service:checkout} > {service:payment}", "{service:checkout} and not {level:error}"]


def write_logs(cluster, start):
    with open(cluster.get_log_path("checkout"), "w") as checkout, open(cluster.get_log_path("payment"), "w") as payment:
        for number in range(TRACE_COUNT):
            seconds, trace_id = start + number / 8, format_trace_id(number)
            parent, child = format_span_id(2 * number), format_span_id(2 * number + 1)
            checkout.write(format_event(seconds, service="checkout", trace_id=trace_id, span_id=parent, msg="called"))
            payment.write(
                format_event(
                    seconds + 0.01, service="payment", trace_id=trace_id, span_id=child, parent_span_id=parent, msg="ok"
                )
            )


def reproduce(is_control):
    defaults = "" if is_control else "limits.max_span_traces = 4000\nlimits.max_join_tuples = 15000"
    has_difference = False
    with Cluster(["checkout", "payment"], defaults=defaults) as cluster:
        start = time.time() - 3000
        write_logs(cluster, start)
        cluster.start_agents()
        cluster.wait_until_indexed()
        for pattern in PATTERNS:
            arguments = ["traces", pattern, "--certain", "-n", "0", "--until", format_time(start + 2600)]
            result = cluster.run_query(*arguments, "--since", format_time(start - 1))
            since = max(node["ranges"][0]["from"] for node in result["coverage"]["nodes"])
            rerun = cluster.run_query(*arguments, "--since", since)
            print(f"observed: {pattern}: {describe_result(result)} {result['notices']}")
            print(f"observed: rerun since {since}: {describe_result(rerun)}")
            if rerun["exit_code"] != 0:
                raise RuntimeError("the rerun is not complete")
            has_difference |= result["count"]["total"] != rerun["count"]["total"]
    return has_difference


run_main(reproduce)
