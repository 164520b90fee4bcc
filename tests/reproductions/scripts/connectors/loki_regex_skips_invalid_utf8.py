"""1559. In a line filter, `.`, `\\S` and `[^ ]` do not match a byte that is not UTF-8. In Go's RE2 they do.

The control's line is UTF-8 instead of Latin-1.
"""

import time

from connector_cluster import Cluster, format_time, list_entries, run_check


def check_behaviour(is_control):
    with Cluster(["a"]) as cluster:
        now = time.time()
        cluster.append_log(
            "a", f"{format_time(now - 50)} WARN login of Müller failed\n".encode("utf-8" if is_control else "latin-1")
        )
        cluster.start_agents()
        cluster.start_server()
        errors = []
        for test, expected_count in [
            (r"|~ `of \S+ failed`", 1),
            ("|~ `of [^ ]+ failed`", 1),
            ("|~ `M.ller`", 1),
            (r"!~ `of \S+ failed`", 0),
        ]:
            status, body = cluster.query_loki(f'{{node="a"}} {test}', now - 100, now)
            if status != 200 or len(list_entries(body)) != expected_count:
                errors.append(test)
        return not errors, f"{len(errors)} of 4 filters are wrong: {errors}"


run_check(check_behaviour)
