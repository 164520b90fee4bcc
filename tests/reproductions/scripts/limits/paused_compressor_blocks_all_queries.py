"""1925. Each time that a compressor writes nothing for 5 s, all queries of its node wait until the unfinished archive
is decoded again.

`xz -T2` pauses like that between its blocks. The script replays such writes, and counts the archive's bytes that the
agent reads and the time of a query of the live log. --control writes at intervals of 1 s.
"""

# seconds: 25
# needs: xz
# varies: latency

import subprocess
import time

from limit_cluster import Cluster, describe_result, format_event, format_time, format_trace_id, run_main

LINE_COUNT, PAUSE_COUNT, PAUSE_SECONDS = 1_500_000, 2, 7


def reproduce(is_control):
    with Cluster(["node"]) as cluster:
        path, start = cluster.get_log_path("node", "app.log.1"), time.time() - 3000
        with open(path, "w") as file:
            for batch in range(LINE_COUNT // 1000):
                stamp = format_time(start + batch)
                file.write(
                    "".join(
                        f'{{"time":"{stamp}","msg":"served","trace_id":"{format_trace_id(1000 * batch + index)}"}}\n'
                        for index in range(1000)
                    )
                )
        with open(cluster.get_log_path("node"), "w") as file:
            file.write(format_event(time.time(), msg="live"))
        archive = subprocess.run(["xz", "-0", "-T4", "-c", path], capture_output=True, check=True).stdout
        cluster.start_agents()
        cluster.wait_until_indexed()
        durations, step_count = [], PAUSE_COUNT * PAUSE_SECONDS
        with open(path + ".xz", "wb", buffering=0) as file:
            position, first_input_bytes = file.write(archive[: len(archive) * 8 // 10]), cluster.get_input_bytes("node")
            for step in range(step_count):
                if is_control or step % PAUSE_SECONDS == 0:
                    position += file.write(archive[position : position + len(archive) // 100])
                for _ in range(4):
                    result = cluster.run_query("search", "live", "--since", "5m")
                    assert result["count"]["total"] == 1, describe_result(result)
                    durations.append(result["seconds"])
                    time.sleep(0.22)
        pass_count = (cluster.get_input_bytes("node") - first_input_bytes) / position
    print(
        f"observed: the agent read {pass_count:.1f} times the unfinished archive; queries took "
        f"{sorted(durations)[len(durations) // 2]:.2f} s, and at most {max(durations):.2f} s"
    )
    return pass_count > 1.5


run_main(reproduce)
