"""2544. Concurrent broad patterns do not take turns, and are `truncated`, if request IDs have more than one link each.

The proxy logs 800,000 request IDs in 40 minutes, and each request has a second attempt with a trace of its own.
Six equal queries start at once, with `--margin 5m` and the default timeout. The control has no second attempts.
"""

# needs: full-size
# seconds: 60
# varies: race

from concurrent.futures import ThreadPoolExecutor

from linked_logs import write_requests

from trace_cluster import MINUTE, SECOND, Cluster, describe_count, get_past_second, run_main

REQUESTS_PER_SECOND = 336
DURATION_SECONDS = 2_400
GATEWAY_COUNT = 4
QUERY_COUNT = 6
ROUND_COUNT = 2


def check_behaviour(is_control):
    gateways = [f"gateway-{index}" for index in range(GATEWAY_COUNT)]
    with Cluster(["proxy", "retry", *gateways]) as cluster:
        first_second = get_past_second(45 * MINUTE) // SECOND
        seconds = range(first_second, first_second + DURATION_SECONDS)

        def list_numbers(second):
            return range(second * REQUESTS_PER_SECOND, (second + 1) * REQUESTS_PER_SECOND)

        write_requests(cluster, "proxy", "access", seconds, list_numbers)
        for index, name in enumerate(gateways):
            part = slice(index, None, GATEWAY_COUNT)
            write_requests(cluster, name, "begin", seconds, lambda it, part=part: list_numbers(it)[part], 0)
        if not is_control:
            write_requests(cluster, "retry", "begin", seconds, list_numbers, trace_offset=2**50)
        cluster.start_agents()

        def run_pattern(_):
            return cluster.run_query("traces", "{access} and {begin}", "--limit", "5", "--margin", "5m")[1]

        if run_pattern(0)["status"] != "complete":
            raise RuntimeError("the query is not complete when it runs alone")
        with ThreadPoolExecutor(QUERY_COUNT) as executor:
            summaries = list(executor.map(run_pattern, range(QUERY_COUNT * ROUND_COUNT)))
    failures = [
        f"{describe_count(summary)} after {summary['stats']['elapsed_ms']:.0f} ms, missing: "
        f"{[(node['node'], node['reason']) for node in summary['coverage']['nodes'] if node['status'] == 'missing']}"
        for summary in summaries
        if summary["status"] != "complete"
    ]
    return not failures, f"{len(failures)} of {len(summaries)} results are not complete: {failures[:3]}"


run_main(check_behaviour)
