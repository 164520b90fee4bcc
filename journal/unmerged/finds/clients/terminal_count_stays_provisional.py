#!/usr/bin/env python3
"""In a terminal, `stats --limit 0` prints the first revision's count without a mark, and never the final one to stdout.

With --control, no node is paused.
"""
import contextlib
import os
import pty
import signal
import time

from cluster_harness import Cluster, format_event, run_check


def run_in_terminal(cluster, pause_seconds, *arguments):
    """Returns the lines that the command writes to a pseudo-terminal, with node `slow` paused for `pause_seconds`."""
    controller, terminal = pty.openpty()
    if pause_seconds:
        cluster.agents["slow"].send_signal(signal.SIGSTOP)
    process = cluster.start_command(*arguments, "--coordinator", "fast", "--stall-timeout", "30s", "--color", "never", stdout=terminal)
    os.close(terminal)
    time.sleep(pause_seconds)
    cluster.agents["slow"].send_signal(signal.SIGCONT)
    output = b""
    with contextlib.suppress(OSError):
        while chunk := os.read(controller, 65536):
            output += chunk
    assert process.wait() == 0, f"{arguments} exited with {process.returncode}"
    return output.decode().splitlines()


def check_count(is_control):
    with Cluster(["fast", "slow"]) as cluster:
        for node, line_count in [("fast", 5), ("slow", 95)]:
            cluster.append_log(node, "".join(format_event(time.time() - 600 + index, f"failed on {node}") for index in range(line_count)))
        cluster.start_agents()
        lines = run_in_terminal(cluster, 0 if is_control else 3, "stats", "failed", "--limit", "0")
    return "100" in lines[-1], "100 in the last line of stdout", lines


run_check(check_count)
