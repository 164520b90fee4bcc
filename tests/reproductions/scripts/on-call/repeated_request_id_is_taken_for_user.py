"""2864. The request ID of `$remote_addr - $request_id [$time_iso8601]` is lost once a few requests have two lines.

The first line is in its trace until the file grows. With `--second-id`, each request has one line that ends in another
UUID. With `--syslog`, the lines follow 8 KiB of other programs' lines in syslog. The control has none of these.
"""

import sys

from log_cluster import Cluster, create_hex_id, create_uuid, format_milliseconds, get_start_time, run_script

REQUEST_COUNT = 60


def check_behavior(is_control):
    has_second_id, is_syslog = "--second-id" in sys.argv, "--syslog" in sys.argv
    has_repetition = not (is_control or has_second_id or is_syslog)
    time = format_milliseconds(get_start_time())
    request_ids = [create_hex_id(32) for _ in range(REQUEST_COUNT)]
    prefix = f"{time} web1 nginx[12]: " if is_syslog else ""
    lines = [
        f'{prefix}10.0.0.1 - {request_id} [{time}] "GET /cart HTTP/1.1" 200 12 "-" "curl/8"'
        + (f" {create_uuid()}" if has_second_id and not is_control else "")
        for index, request_id in enumerate(request_ids)
        for _ in range(2 if has_repetition and index % 4 == 3 else 1)
    ]
    other_line_count = 150 if is_syslog and not is_control else 0
    other_lines = [f"{time} web1 systemd[1]: Started session {number}." for number in range(other_line_count)]
    with Cluster({"proxy/access.log": [*other_lines, lines[0]]}) as cluster:
        before = cluster.run_query("search", f"trace_id:{request_ids[0]}")
        cluster.append_lines("proxy/access.log", lines[1:])
        after = cluster.run_query("search", f"trace_id:{request_ids[0]}")
    is_right = after.count == 1 or not after.is_complete
    return is_right, f"the first request's trace has {before}, and {after} after the file has grown; expected 1"


if __name__ == "__main__":
    run_script(check_behavior)
