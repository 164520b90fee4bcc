#!/usr/bin/env python3
"""If the final revision of `traces` has no match, a terminal gets an empty `no longer listed:` line for each histogram bucket.

They scroll the `no longer matches` line off the screen. With --control, no node is paused.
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


def check_changes(is_control):
    with Cluster(["fast", "slow"]) as cluster:
        for node, message in [("fast", "started"), ("slow", "completed")]:
            cluster.append_log(node, format_event(time.time() - 600, message, trace_id="7c2e41d09a3b4c5d8e6f7a8b9c0d1e21"))
        cluster.start_agents()
        lines = run_in_terminal(cluster, 0 if is_control else 3, "traces", "{started} and not {completed}")
    line_count = sum(line.strip() == "no longer listed:" for line in lines)
    return line_count == 0, "0 empty `no longer listed:` lines", line_count


run_check(check_changes)
