"""1901. A file that one node reads from its local disk, and another through a mount, counts twice in a `complete`
result.

It needs root and bindfs, which stands in for NFS. With --control, both nodes read the file through a mount.
"""

# needs: root, fuse

import contextlib
import os
import subprocess

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction, wait_until

LINE_COUNT = 500


@contextlib.contextmanager
def mount_directory(source, mount_point):
    daemon = subprocess.Popen(["bindfs", "-f", source, mount_point])
    try:
        wait_until(lambda: os.path.ismount(mount_point), f"mount of {mount_point}")
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point])
        daemon.kill()
        daemon.wait()


def reproduce(is_control):
    with Cluster(["server", "client"]) as cluster, contextlib.ExitStack() as mounts:
        start = get_micros() - 600 * 10**6
        cluster.append_lines(
            "server",
            [
                format_line(start + index * 10**6, "retrying", trace_id=f"{index + 2**100:032x}")
                for index in range(LINE_COUNT)
            ],
        )
        export_directory = cluster.get_log_directory("server")
        if is_control:
            export_directory = f"{cluster.root}/export"
            os.rename(cluster.get_log_directory("server"), export_directory)
            os.mkdir(cluster.get_log_directory("server"))
            mounts.enter_context(mount_directory(export_directory, cluster.get_log_directory("server")))
        mounts.enter_context(mount_directory(export_directory, cluster.get_log_directory("client")))
        cluster.start_agents()
        search = cluster.run_query("search", "retrying", "--stall-timeout", "20s")[1][-1]
        traces = cluster.run_query("traces", "{retrying} times 2", "--stall-timeout", "20s")[1][-1]
        is_flagged = all(
            any(node.get("reason") == "inventory" for node in summary["coverage"]["nodes"])
            for summary in (search, traces)
        )
        is_correct = is_flagged or (search["count"]["total"], traces["count"]["total"]) == (LINE_COUNT, 0)
        return (
            is_correct,
            f"{LINE_COUNT} lines and no trace with two retries, or an `inventory` gap",
            f"search: {describe_summary(search)}; traces: {traces['status']} {traces['count']}",
        )


run_reproduction(reproduce)
