"""2865. The level of `HOST - LEVEL [TIME] "MESSAGE"` is taken for the user of an access line.

With `--logger`, the line is `TIME - LOGGER - LEVEL [TIME] "REQUEST" STATUS`. In the control, the name has no dot.
"""

import sys

from log_cluster import Cluster, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    start, separator = get_start_time(), "_" if is_control else "."
    time = format_milliseconds(start)
    if "--logger" in sys.argv:
        line = f'{time} - app{separator}access - ERROR [{start:%d/%b/%Y:%H:%M:%S %z}] "GET /cart HTTP/1.1" 500 12'
    else:
        line = f'db{separator}internal - ERROR [{time}] "Disk full"'
    with Cluster({"shop/app.log": [line] * 3}) as cluster:
        result = cluster.run_query("search", "level:error")
    return result.count == 3 or not result.is_complete, f"`level:error` finds {result}, expected 3"


if __name__ == "__main__":
    run_script(check_behavior)
