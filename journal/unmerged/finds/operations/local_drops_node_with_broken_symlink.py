#!/usr/bin/env python3
"""`insitu local` drops a known node whose directory is a symlink to an absent volume, and answers `complete`.

--control keeps the target. A refusal to start is correct too.
"""
import os, subprocess
from cluster_support import BINARY, IS_CONTROL, run_reproduction, write_log


def query_local_cluster(cluster):
    command = [BINARY, "local", "--logs", f"{cluster.root}/logs", "--state", f"{cluster.root}/home/admin"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE)
    cluster.processes.append(process)
    result = cluster.run_query("search", "marker") if process.stdout.readline() else None
    process.terminate()
    process.wait()
    return result


def reproduce(cluster):
    write_log(f"{cluster.root}/logs/a/app.log", ["marker a"])
    write_log(f"{cluster.root}/volume/b/app.log", ["marker b"])
    os.symlink(f"{cluster.root}/volume/b", f"{cluster.root}/logs/b")
    assert len(query_local_cluster(cluster).texts) == 2
    if not IS_CONTROL:
        os.rename(f"{cluster.root}/volume", f"{cluster.root}/unmounted")
    result = query_local_cluster(cluster)
    is_correct = result is None or result.status == "partial" or len(result.texts) == 2
    return is_correct, "2 lines, `partial`, or no start", result and result.describe()


run_reproduction(reproduce)
