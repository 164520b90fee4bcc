#!/usr/bin/env python3
"""`insitu check` exits with 0 for a damaged archive if the stream's newer files fill the 4 MiB sample.

With --control, the live file is small.
"""
import gzip
import time

from cluster_harness import Cluster, format_event, run_check


def check_exit_code(is_control):
    with Cluster(["shop"]) as cluster:
        start = time.time() - 600
        cluster.append_log("shop", "".join(format_event(start + index / 1000, f"request {index}") for index in range(100 if is_control else 60_000)))
        archive = gzip.compress("".join(format_event(start - 1000 + index, f"request {index}") for index in range(500)).encode())
        cluster.append_log("shop", archive[: len(archive) // 2], "app.log.1.gz")
        exit_code = cluster.run_command("check", cluster.get_log_path("shop")).returncode
    return exit_code == 1, "exit code 1", exit_code


run_check(check_exit_code)
