"""Starts a client whose wall clock has an offset. It needs libfaketime, which changes the time of that process only."""

import glob
import os
import subprocess


def start_query_with_offset(cluster, offset_seconds, *arguments):
    libraries = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    if not libraries:
        raise RuntimeError("libfaketime.so.1 is not installed")
    environment = {
        **os.environ,
        "LD_PRELOAD": libraries[0],
        "FAKETIME": f"{offset_seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    process = subprocess.Popen(
        cluster.build_command(*arguments), stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=environment
    )
    cluster.clients.append(process)
    return process
