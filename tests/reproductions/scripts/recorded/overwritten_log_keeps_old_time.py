"""309. A job overwrites its log without timestamps with the old text and one line more, which keeps the old time.

This is assumption A1. The control sets `overwrites`.
"""

import json
import signal
from pathlib import Path

from recorded_cluster import DAY, Cluster, get_past_second, is_acceptable, run_main, set_modification_time

OUTPUT = "backup started\ncopied all tables\n"


def check_behaviour(is_control):
    source = f'[{{ paths = ["LOGS/*.log"], overwrites = {json.dumps(is_control)} }}]'
    with Cluster(["batch-1"], {"batch-1": source}) as cluster:
        path = Path(cluster.get_log_path("batch-1", "job.log"))
        path.write_text(OUTPUT)
        set_modification_time(path, get_past_second(2 * DAY))
        cluster.start_agents()
        cluster.stop_agent("batch-1", signal.SIGTERM)
        path.write_text(OUTPUT + "upload failed\n")
        cluster.start_agents()
        result = cluster.run_query("search", "started", "--since", "1h")
    return is_acceptable(
        result, result.count["total"] == 1, is_control
    ), f"the job started once in the last hour; the search gives {result.describe_count()}"


run_main(check_behaviour)
