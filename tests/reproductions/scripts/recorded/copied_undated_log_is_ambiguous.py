"""1437. Under logrotate's `copy`, a log without timestamps counts twice, with an `ambiguous` gap.

The control sets `repeats = "copies"`.
"""

# needs: logrotate
import subprocess
from pathlib import Path

from recorded_cluster import Cluster, run_main


def check_behaviour(is_control):
    source = '[{ paths = ["LOGS/*.log"], repeats = "copies" }]' if is_control else '[{ paths = ["LOGS/*.log"] }]'
    with Cluster(["batch-1"], {"batch-1": source}) as cluster:
        cluster.append_lines("batch-1", ["backup started", "upload failed"])
        config_path = Path(cluster.root, "logrotate.conf")
        config_path.write_text(f"{cluster.get_log_path('batch-1')} {{\n  copy\n  rotate 3\n}}\n")
        subprocess.run(["logrotate", "--force", "--state", f"{cluster.root}/logrotate.state", config_path], check=True)
        cluster.append_lines("batch-1", ["upload repeated"])
        cluster.start_agents()
        result = cluster.run_query("search", "failed", "--since", "all")
    return result.count[
        "total"
    ] == 1 and result.is_exact, f"the upload failed once; the search gives {result.describe_count()}"


run_main(check_behaviour)
