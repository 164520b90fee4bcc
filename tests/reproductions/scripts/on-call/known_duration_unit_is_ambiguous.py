"""1738. `rt>1s` on nginx's log finds nothing and is `partial`, and the setting that its notice suggests has the wrong
unit.

`duration>1s` in a pattern reads the same field in seconds. The control names the field `rt_seconds`.
"""

import re

from log_cluster import Cluster, add_seconds, create_hex_id, get_start_time, run_script


def check_behavior(is_control):
    name, start = "rt_seconds" if is_control else "rt", get_start_time()
    logs = {
        "web/access.log": [
            f'192.0.2.7 - - [{add_seconds(start, number * 5):%d/%b/%Y:%H:%M:%S} +0000] "GET / HTTP/1.1" 200 2 '
            f'"-" "curl/7.88.1" '
            f"{name}={'2.000' if number % 4 == 0 else '0.003'} request_id={create_hex_id(32)}"
            for number in range(20)
        ]
    }
    with Cluster(logs) as cluster:
        result = cluster.run_query("search", "rt>1s")
        pattern = cluster.run_query("traces", "{status:200} and duration>1s")
    description = f"`rt>1s` finds {result}, expected 5; `duration>1s` finds {pattern}"
    is_right = result.count == 5 and result.is_complete
    settings = re.findall(r"fields = \{[^}]*\}", " ".join(result.notices))
    if result.count != 5 and len(settings) == 1:
        with Cluster(logs, source_settings=settings[0]) as cluster:
            result = cluster.run_query("search", "rt>1s")
        description += f"; with the suggested `{settings[0]}` it finds {result}"
    return is_right, description


if __name__ == "__main__":
    run_script(check_behavior)
