"""1910. A healthy broad pattern is `truncated` for tied match times, although all its match times differ.

Two regions make the join use presence sets, as over 64 nodes do. The failures end 100 s before the logs do, and with
--control they do not. With --limit-2000, the query is one step with that limit and without revisions.
"""

# varies: race

import sys

from fault_cluster import Cluster, describe_summary, get_micros, run_reproduction

NODE_NAMES = [f"n{index}" for index in range(16)]
TRACE_COUNT = 2_000_000


def format_trace(start, number, has_failed):
    prefix = f'{{"ts":{start + number},"trace_id":"{number * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128:032x}","msg":'
    return f'{prefix}"called"}}\n' * 4 + f'{prefix}"failed"}}\n' * has_failed


def reproduce(is_control):
    regions = {name: f"r{index % 2}" for index, name in enumerate(NODE_NAMES)}
    with Cluster(NODE_NAMES, regions, "limits = { scan_threads = 1, network_threads = 1 }") as cluster:
        start, failure_count = get_micros() // 1000 - TRACE_COUNT - 100_000, TRACE_COUNT - 100_000 * (not is_control)
        for index, name in enumerate(NODE_NAMES):
            cluster.append_lines(
                name,
                (
                    format_trace(start, number, number <= failure_count)
                    for number in range(index + 1, TRACE_COUNT + 1, len(NODE_NAMES))
                ),
            )
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments, expected_count = ["{called} and {failed}", "--revisions"], failure_count
        if "--limit-2000" in sys.argv:
            arguments, expected_count = ["{called}", "--limit", "2000"], TRACE_COUNT
        summary = cluster.run_query("traces", *arguments, "--stall-timeout", "20s")[1][-1]
        if summary["count"]["total"] != expected_count:
            raise RuntimeError(f"the query has not counted {expected_count} traces: {describe_summary(summary)}")
        return summary["status"] == "complete", "status=complete", describe_summary(summary)


run_reproduction(reproduce)
