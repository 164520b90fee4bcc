#!/usr/bin/env python3
"""Text output, also with `--full`, drops an application's field `stream` and any field whose value is the node's name.

With --control, the field is `topic`, and the value is another node's name.
"""
import time

from cluster_harness import Cluster, format_event, run_check


def check_text(is_control):
    trace_id = "7c2e41d09a3b4c5d8e6f7a8b9c0d1e21"
    fields = {"topic": "orders", "new_leader": "db-3"} if is_control else {"stream": "orders", "new_leader": "db-1"}
    with Cluster(["db-1"]) as cluster:
        cluster.append_log("db-1", format_event(time.time() - 600, "leader changed", trace_id=trace_id, old_leader="db-2", **fields))
        cluster.start_agents()
        outputs = [cluster.run_command(*arguments, "--full").stdout.decode() for arguments in [("search", "leader"), ("trace", trace_id)]]
    expected = [f"{name}={value}" for name, value in fields.items()]
    return all(pair in output for pair in expected for output in outputs), expected, outputs


run_check(check_text)
