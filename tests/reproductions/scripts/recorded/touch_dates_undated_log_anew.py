"""1018. `touch -m` moves the lines of a live log without timestamps to the present.

This is assumption A4. The control leaves the file alone.
"""

import signal
import subprocess

from recorded_cluster import (
    DAY,
    Cluster,
    get_past_second,
    is_acceptable,
    run_main,
    set_modification_time,
)


def check_behaviour(is_control):
    with Cluster(["batch-1"]) as cluster:
        cluster.append_lines("batch-1", ["backup started", "upload failed"])
        set_modification_time(cluster.get_log_path("batch-1"), get_past_second(2 * DAY))
        cluster.start_agents()
        cluster.stop_agent("batch-1", signal.SIGTERM)
        if not is_control:
            subprocess.run(["touch", "-m", cluster.get_log_path("batch-1")], check=True)
        cluster.start_agents()
        result = cluster.run_query("search", "failed", "--since", "1h")
    return is_acceptable(
        result, result.count["total"] == 0, is_control
    ), f"the upload failed two days ago; the last hour has {result.describe_count()}"


run_main(check_behaviour)
