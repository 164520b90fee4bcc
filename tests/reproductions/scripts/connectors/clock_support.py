"""Gives one process a wall clock with an offset. It needs libfaketime."""

import glob
import os
from unittest.mock import patch


def build_clock_environment(offset_seconds):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert libraries, "libfaketimeMT.so.1 is not installed"
    return {"LD_PRELOAD": libraries[0], "FAKETIME": f"{offset_seconds:+d}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def start_agents_with_offset(cluster, node, offset_seconds):
    """Starts all agents. Only that of `node` has the offset."""
    for name in cluster.node_names:
        with patch.dict(os.environ, build_clock_environment(offset_seconds) if name == node else {}):
            cluster.start_agent(name)
    cluster.run_command("status", "--wait-indexed", "--timeout", "60s")
