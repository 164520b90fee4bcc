"""1924. `trace ID` fails on a healthy fleet once its streams' paths add up to 128 MiB, since the summary has a gap for
each.

40,000 paths of 3.6 KB stand for 900,000 usual ones. --control asks for a window that every stream covers.
"""

# seconds: 35
# varies: memory

import os
import tempfile
import time

from limit_cluster import Cluster, describe_result, format_event, format_trace_id, format_word, run_main

NODE_COUNT, STREAM_COUNT = 10, 4000


def reproduce(is_control):
    with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH_DIRECTORY")) as root:
        os.environ["SCRATCH_DIRECTORY"] = os.path.join(root, *["d" * 249] * 14)
        os.makedirs(os.environ["SCRATCH_DIRECTORY"])
        with Cluster([f"node-{index}" for index in range(NODE_COUNT)]) as cluster:
            now = time.time()
            for name in cluster.node_names:
                for index in range(STREAM_COUNT):
                    with open(cluster.get_log_path(name, f"{format_word(index)}.log"), "w") as file:
                        file.write(format_event(now - 7200, msg="started", host=name, index=index))
            with open(cluster.get_log_path("node-0", f"{format_word(0)}.log"), "a") as file:
                file.write(format_event(now - 60, msg="served", trace_id=format_trace_id(1)))
            cluster.start_agents()
            cluster.wait_until_indexed()
            result = cluster.run_query(
                "trace", format_trace_id(1), "--timeout", "20s", *["--since", "30m"] * is_control
            )
            print(f"observed: {describe_result(result)}; largest agent {max(cluster.list_peaks_mb())} MB")
    return result["exit_code"] != 0


run_main(reproduce)
