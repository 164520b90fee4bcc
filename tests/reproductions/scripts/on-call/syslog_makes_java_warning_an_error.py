"""2326. In syslog, a WARNING or INFO record of java.util.logging's default format has the level `error` if it has a
stack trace.

In the control, the same lines are in a plain file.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

RECORD_COUNT = 10


def check_behavior(is_control):
    lines, start = [], get_start_time()
    for number in range(RECORD_COUNT):
        time = add_seconds(start, 10 * number + 0.011)
        output = [
            f"{time:%b %d, %Y %-I:%M:%S %p} com.belmora.shop.Cache refresh",
            "WARNING: refresh failed, keeping the old prices",
            "java.net.SocketTimeoutException: Read timed out",
            "\tat com.belmora.shop.Cache.refresh(Cache.java:29)",
        ]
        for index, text in enumerate(output):
            header = f"{add_seconds(time, index * 0.00001):%Y-%m-%dT%H:%M:%S.%f}+00:00 web-1 java[27991]: "
            lines.append(text if is_control else header + text.replace("\t", "#011"))
    with Cluster({"web/syslog": lines}) as cluster:
        errors = cluster.run_query("search", "level:error")
        warnings = cluster.run_query("search", "level:warn")
    return (
        errors.count == 0 and warnings.count == RECORD_COUNT,
        f"`level:error` finds {errors}, expected 0; `level:warn` finds {warnings}, expected {RECORD_COUNT}",
    )


if __name__ == "__main__":
    run_script(check_behavior)
