"""1926. An export decodes an xz rotation from its start for each page, so its time is quadratic in the file's size.

The script counts the bytes that the agent reads. --control compresses with gzip.
"""

# seconds: 15
# needs: xz
# varies: race

import os
import subprocess
import time

from limit_cluster import Cluster, describe_result, format_event, format_trace_id, run_main

LINE_COUNT, MAX_PASS_COUNT = 300_000, 10


def reproduce(is_control):
    with Cluster(["node"]) as cluster:
        path, start = cluster.get_log_path("node", "app.log.1"), time.time() - 1800
        with open(path, "w") as file:
            file.writelines(
                format_event(start + index / 1000, msg="served", trace_id=format_trace_id(index), padding="x" * 100)
                for index in range(LINE_COUNT)
            )
        subprocess.run(["gzip", "-1", path] if is_control else ["xz", "-0", path], check=True)
        archive_bytes = os.path.getsize(path + (".gz" if is_control else ".xz"))
        cluster.start_agents()
        cluster.wait_until_indexed()
        first_input_bytes = cluster.get_input_bytes("node")
        result = cluster.run_query("search", "served", "--limit", "all")
        assert result["record_count"] == LINE_COUNT, describe_result(result)
        pass_count = (cluster.get_input_bytes("node") - first_input_bytes) / archive_bytes
    print(f"observed: the export read {pass_count:.1f} times the archive in {result['seconds']:.1f} s")
    return pass_count > MAX_PASS_COUNT


run_main(reproduce)
