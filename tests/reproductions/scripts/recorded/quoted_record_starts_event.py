"""1419. A message quotes a child process's line that looks like an ordinary record, which then counts as an error.

This is a stated assumption. The control sets `event_start`.
"""

from recorded_cluster import MINUTE, SECOND, Cluster, format_time, get_past_second, is_acceptable, run_main


def check_behaviour(is_control):
    setting = r", event_start = '^\S+ \w+ \[main\]'" * is_control
    start = get_past_second(10 * MINUTE)
    with Cluster(["batch-1"], {"batch-1": f'[{{ paths = ["LOGS/*.log"]{setting} }}]'}) as cluster:
        message = f"the self-test printed what it must\n{format_time(start)} ERROR [test] planted failure"
        cluster.append_lines(
            "batch-1",
            [f"{format_time(start)} INFO [main] {message}", f"{format_time(start + SECOND)} INFO [main] done"],
        )
        cluster.start_agents()
        result = cluster.run_query("search", "level:error", "--since", "1h")
    return is_acceptable(
        result, result.count["total"] == 0, is_control
    ), f"the logger wrote no error; the search gives {result.describe_count()}"


run_main(check_behaviour)
