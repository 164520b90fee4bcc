#!/usr/bin/env python3
"""With a retired node in its window, `--follow` alternates between PARTIAL and `complete again` without any change in the fleet.

With --control, no node is retired.
"""
import signal
import time

from cluster_harness import Cluster, format_event, parse_records, run_check


def check_follow(is_control):
    with Cluster(["shop", "old"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 600, f"started on {node}"))
        cluster.start_agents()
        if not is_control:
            result = cluster.run_command("node", "retire", "old", "--dir", f"{cluster.root}/cluster")
            assert result.returncode == 0, f"node retire failed: {result.stderr!r}"
            cluster.kill_agent("old")
            time.sleep(13)
        _, search_summary, _ = cluster.run_query("search", "*")
        process = cluster.start_command("search", "*", "--follow", "-o", "ndjson")
        time.sleep(15)
        process.send_signal(signal.SIGINT)
        output, errors = process.communicate(timeout=30)
    recovery_count = errors.count(b"complete again")
    observed = {"recovery_count": recovery_count, "follow_status": parse_records(output)[-1]["status"]}
    expected = {"recovery_count": 0, "follow_status": search_summary["status"]}
    return observed == expected, expected, observed


run_check(check_follow)
