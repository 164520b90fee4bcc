"""2543. Concurrent broad patterns do not take turns for the link memory of a node with pairs, and are `truncated`.

The gateway has 2.2 million pairs, and four proxies log 1.1 million of their request IDs. Four equal queries start at
once, with the default timeout of 60 s. The control runs them one after the other.
"""

# needs: full-size
# seconds: 60
# varies: race

from concurrent.futures import ThreadPoolExecutor

from linked_logs import write_requests

from trace_cluster import MINUTE, SECOND, Cluster, describe_count, get_past_second, run_main

REQUESTS_PER_SECOND = 1_100
DURATION_SECONDS = 2_000
PROXY_COUNT = 4
QUERY_COUNT = 4


def check_behaviour(is_control):
    with Cluster(["gateway", *(f"proxy-{index}" for index in range(PROXY_COUNT))]) as cluster:
        first_second = get_past_second(40 * MINUTE) // SECOND
        seconds = range(first_second, first_second + DURATION_SECONDS)

        def list_numbers(second):
            return range(second * REQUESTS_PER_SECOND, (second + 1) * REQUESTS_PER_SECOND)

        write_requests(cluster, "gateway", "begin", seconds, list_numbers, trace_offset=0)
        for index in range(PROXY_COUNT):
            part = slice(index, None, 2 * PROXY_COUNT)
            write_requests(cluster, f"proxy-{index}", "access", seconds, lambda it, part=part: list_numbers(it)[part])
        cluster.start_agents()

        def run_pattern(_):
            return cluster.run_query("traces", "{access} and {begin}", "--limit", "5")[1]

        with ThreadPoolExecutor(1 if is_control else QUERY_COUNT) as executor:
            summaries = list(executor.map(run_pattern, range(QUERY_COUNT)))
    observed = [f"{describe_count(summary)} after {summary['stats']['elapsed_ms']:.0f} ms" for summary in summaries]
    return all(summary["status"] == "complete" for summary in summaries), "; ".join(observed)


run_main(check_behaviour)
