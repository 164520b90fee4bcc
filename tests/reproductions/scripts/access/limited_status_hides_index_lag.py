"""1867. A user of `default` runs `status --wait-indexed` while the agent indexes 24 MB of that group's log at 1 MiB/s.

The control is an unlimited user.
"""

# varies: race

import os
import time

from access_cluster import Cluster, format_event, format_source, parse_records, run_check


def check(is_control):
    with Cluster({"n1": 'index = { backfill_per_second = "1 MiB" }\n' + format_source("*.log")}) as cluster:
        cluster.add_user("limited", "default")
        start = time.time() - 3000
        cluster.append_log(
            "n1",
            "app.log",
            "".join(
                format_event(start + index / 100, "public", padding=os.urandom(200).hex()) for index in range(50_000)
            ),
        )
        cluster.start_agent("n1")
        result = cluster.run_command(
            "admin" if is_control else "limited", "status", "--wait-indexed", "--timeout", "2s", "-o", "ndjson"
        )
        true_lag = cluster.run_query("admin", "status")[0][0]["index_lag_bytes"]
        assert true_lag > 1_000_000
        reported_lag = parse_records(result.stdout)[0]["index_lag_bytes"]
        return (
            result.returncode != 0,
            (
                f"exit code {result.returncode} with index_lag_bytes={reported_lag}, while {true_lag} bytes are not "
                f"indexed"
            ),
        )


run_check(check)
