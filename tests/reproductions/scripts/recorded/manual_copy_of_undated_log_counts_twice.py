"""1023. A manual copy of a rotation without timestamps counts as another run.

This is assumption A2. The control sets `repeats = "copies"`.
"""

import shutil

from recorded_cluster import DAY, Cluster, get_past_second, is_acceptable, run_main, set_modification_time


def check_behaviour(is_control):
    source = '[{ paths = ["LOGS/*.log"], repeats = "copies" }]' if is_control else '[{ paths = ["LOGS/*.log"] }]'
    with Cluster(["batch-1"], {"batch-1": source}) as cluster:
        cluster.append_lines("batch-1", ["backup started", "upload failed"], "job.log.2")
        path = cluster.get_log_path("batch-1", "job.log.2")
        set_modification_time(path, get_past_second(2 * DAY))
        shutil.copyfile(path, cluster.get_log_path("batch-1", "job.log.1"))
        cluster.append_lines("batch-1", [], "job.log")
        cluster.start_agents()
        result = cluster.run_query("search", "failed", "--since", "all")
    return is_acceptable(
        result, result.count["total"] == 1, is_control
    ), f"the upload failed once; the search gives {result.describe_count()}"


run_main(check_behaviour)
