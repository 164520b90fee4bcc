"""1925. Each time that gzip writes nothing for 5 s, the next query waits until the unfinished archive is decoded.

The script replays such writes, and counts the bytes that the agent reads. --control writes just before each query.
"""

# seconds: 20

import gzip
import time

from limit_cluster import Cluster, describe_result, format_event, format_trace_id, run_main

LINE_COUNT, PAUSE_COUNT, PAUSE_SECONDS = 200_000, 2, 6


def reproduce(is_control):
    with Cluster(["node"]) as cluster:
        path, start = cluster.get_log_path("node", "app.log.1"), time.time() - 3000
        text = "".join(format_event(start + it / 100, trace_id=format_trace_id(it)) for it in range(LINE_COUNT))
        for log_path, content in [(path, text), (cluster.get_log_path("node"), format_event(time.time(), msg="live"))]:
            with open(log_path, "w") as file:
                file.write(content)
        archive = gzip.compress(text.encode(), 1)
        cluster.start_agents()
        cluster.wait_until_indexed()
        first_input_bytes = cluster.get_input_bytes("node")
        with open(path + ".gz", "wb", buffering=0) as file:
            position = file.write(archive[: len(archive) * 8 // 10])
            for _ in range(PAUSE_COUNT):
                position += file.write(archive[position : position + len(archive) // 100])
                time.sleep(0 if is_control else PAUSE_SECONDS)
                result = cluster.run_query("search", "live", "--since", "20m")
                assert result["count"]["total"] == 1, describe_result(result)
        pass_count = (cluster.get_input_bytes("node") - first_input_bytes) / position
    print(f"observed: the agent read {pass_count:.1f} times the unfinished archive")
    return pass_count > 1.5


run_main(reproduce)
