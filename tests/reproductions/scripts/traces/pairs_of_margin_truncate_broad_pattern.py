"""2542. Past a million IDs, a node keeps all its pairs of the window and both margins, and seconds are covered.

The gateway logs 2.2 million pairs an hour, and two proxies log the request IDs. A query of 40 minutes has 750,000 IDs
on each proxy, far below the limit of 2 million. The control sets `--margin 5m`, which changes no match.
"""

# needs: full-size
# seconds: 60

from linked_logs import write_requests

from trace_cluster import HOUR, SECOND, Cluster, describe_count, format_time, get_past_second, parse_time, run_main

REQUESTS_PER_SECOND = 610
WINDOW_SECONDS = 2_400


def check_behaviour(is_control):
    with Cluster(["gateway", "proxy-0", "proxy-1", "idle-0", "idle-1"]) as cluster:
        first_second = get_past_second(3 * HOUR) // SECOND
        seconds = range(first_second, first_second + 7_200 + WINDOW_SECONDS)
        window = seconds[3_600 : 3_600 + WINDOW_SECONDS]

        def list_numbers(second):
            return range(second * REQUESTS_PER_SECOND, (second + 1) * REQUESTS_PER_SECOND)

        write_requests(cluster, "gateway", "begin", seconds, list_numbers, trace_offset=0)
        write_requests(cluster, "proxy-0", "access", window, lambda second: list_numbers(second)[::2])
        write_requests(cluster, "proxy-1", "access", window, lambda second: list_numbers(second)[1::2])
        cluster.start_agents()
        bounds = ["--since", format_time(window.start * SECOND), "--until", format_time(window.stop * SECOND)]
        margin = ["--margin", "5m"] if is_control else []
        _, summary = cluster.run_query("traces", "{access} and {begin}", "--limit", "5", *bounds, *margin)
    (gateway,) = (node for node in summary["coverage"]["nodes"] if node["node"] == "gateway")
    covered_seconds = sum(parse_time(part["to"]) - parse_time(part["from"]) for part in gateway["ranges"]) / SECOND
    expected_count = WINDOW_SECONDS * REQUESTS_PER_SECOND
    observed = (
        f"{describe_count(summary)} of {expected_count}; {covered_seconds:.0f} of {WINDOW_SECONDS} s are covered "
        f"after {summary['stats']['elapsed_ms']:.0f} ms"
    )
    return summary["status"] == "complete" and summary["count"]["total"] == expected_count, observed


run_main(check_behaviour)
