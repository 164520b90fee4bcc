"""1745. After an upstream retry, nginx writes `urt=0.001, 2.500`, and the pair keeps only the first attempt.

The control quotes the same values.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

RETRY_COUNT = 10


def check_behavior(is_control):
    lines, start, quote = [], get_start_time(), '"' if is_control else ""
    for number in range(2 * RETRY_COUNT):
        statuses, durations = ("502, 504", "0.001, 2.500") if number % 2 else ("200", "0.003")
        lines.append(
            f'192.0.2.7 - - [{add_seconds(start, number):%d/%b/%Y:%H:%M:%S} +0000] "GET / HTTP/1.1" '
            f'{statuses[-3:]} 0 "-" "curl/7.88.1" '
            f"upstream_status={quote}{statuses}{quote} urt={quote}{durations}{quote} cache=MISS"
        )
    with Cluster({"web/access.log": lines}) as cluster:
        slow = cluster.run_query("search", "urt>1")
        timeouts = cluster.run_query("search", "upstream_status:504")
    is_right = all(result.count == RETRY_COUNT for result in (slow, timeouts))
    return is_right, f"`urt>1` finds {slow}, and `upstream_status:504` {timeouts}; expected {RETRY_COUNT} each"


if __name__ == "__main__":
    run_script(check_behavior)
