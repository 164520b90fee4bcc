"""2669. An API key in the user column is still the trace ID if anything precedes the client's address, as the virtual
host does in Debian's other_vhosts_access.log. With `--syslog`, a syslog header precedes it.

In the control, the line starts with the address.
"""

import sys

from log_cluster import Cluster, add_seconds, create_hex_id, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 10


def check_behavior(is_control):
    lines, start, api_key = [], get_start_time(), create_hex_id(32)
    for number in range(REQUEST_COUNT):
        time = add_seconds(start, 10 * number)
        syslog_header = f"{format_milliseconds(time, zone='123+00:00')} web nginx: "
        prefix = "" if is_control else syslog_header if "--syslog" in sys.argv else "shop.example.com:443 "
        request = f'"POST /orders HTTP/1.1" {502 if number % 2 else 200} 157 "-" "curl/7.88.1"'
        lines.append(f"{prefix}192.0.2.7 - {api_key} [{time:%d/%b/%Y:%H:%M:%S} +0000] {request}")
    with Cluster({"web/access.log": lines}) as cluster:
        traces = cluster.run_query("traces", "{status:502} then {status:200}")
    return traces.count == 0, f"{traces} requests have two statuses, expected 0"


if __name__ == "__main__":
    run_script(check_behavior)
