"""1736. A traceback that uWSGI prints continues the access line of the previous, successful request, and is no error.

The control's traceback starts in `<module>`, as that of a crash does.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

FAILURE_COUNT = 10


def format_request(time, path, status):
    return (
        f"[pid: 16534|app: 0|req: 1/1] 192.0.2.7 () {{32 vars in 367 bytes}} [{time:%a %b %e %H:%M:%S %Y}] GET "
        f"{path} => "
        f"generated 2 bytes in 0 msecs (HTTP/1.1 {status}) 0 headers in 19 bytes (1 switches on core 0)"
    )


def check_behavior(is_control):
    lines, start = [], get_start_time(60)
    for number in range(FAILURE_COUNT):
        time = add_seconds(start, number)
        lines += [
            format_request(time, "/health", 200),
            "Traceback (most recent call last):",
            f'  File "wsgi.py", line 2, in {"<module>" if is_control else "application"}',
            "    return prices[sku]",
            "KeyError: 'sku'",
            format_request(time, "/checkout", 500),
        ]
    with Cluster({"web/uwsgi.log": lines}) as cluster:
        errors = cluster.run_query("search", "level>=error")
        misplaced = cluster.run_query("search", "KeyError health")
    is_right = (errors.count == FAILURE_COUNT or not errors.is_complete) and (
        misplaced.count == 0 or not misplaced.is_complete
    )
    return (
        is_right,
        f"`level>=error` finds {errors}, expected {FAILURE_COUNT}; `KeyError health` finds {misplaced}, expected 0",
    )


if __name__ == "__main__":
    run_script(check_behavior)
