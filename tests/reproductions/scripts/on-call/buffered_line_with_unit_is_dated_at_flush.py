"""2866. In a container, nginx's buffered line with `rt=${request_time}s` is dated at the flush, 26 s after its request.

The control has no unit.
"""

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    start = get_start_time()
    line = (
        f"{format_milliseconds(add_seconds(start, 26))} stdout F 10.0.0.1 - - [{start:%d/%b/%Y:%H:%M:%S %z}] "
        f'"GET /cart HTTP/1.1" 502 12 "-" "curl/8" rt=0.010{"" if is_control else "s"}'
    )
    since, until = (format_milliseconds(add_seconds(start, seconds)) for seconds in (-10, 10))
    with Cluster({"proxy/nginx.log": [line]}) as cluster:
        result = cluster.run_query("search", "status:502", "--since", since, "--until", until)
    return result.count == 1 or not result.is_complete, f"the 20 s around the request have {result}, expected 1"


if __name__ == "__main__":
    run_script(check_behavior)
