"""1493. A timeline past 80 MiB keeps at least one line of every node, whatever its size, so its coordinator holds all
of a request that logs its body on each hop.

48 nodes each log one line of 13 MB for one trace. With `--control`, one node logs all 48 lines.
"""

# seconds: 25
# varies: memory

import base64
import random
import time

from limit_cluster import ACCEPTED_PEAK_MB, Cluster, format_event, format_trace_id, run_main

NODE_COUNT, BODY_BYTES, MAX_TIMELINE_MB = 48, 10_000_000, 80


def reproduce(is_control):
    node_names = [f"n{index}" for index in range(NODE_COUNT)]
    with Cluster(
        node_names, defaults="limits.scan_threads = 1\nlimits.network_threads = 1", memory_cap_mb=4000
    ) as cluster:
        start, generator = time.time() - 1800, random.Random(1)
        for index, name in enumerate(node_names):
            with open(cluster.get_log_path("n1" if is_control else name), "a") as file:
                file.write(
                    format_event(
                        start + index,
                        level="error",
                        trace_id=format_trace_id(1),
                        msg="rejected",
                        body=base64.b64encode(generator.randbytes(BODY_BYTES)).decode(),
                    )
                )
        cluster.start_agents()
        cluster.wait_until_indexed()
        line_sizes = []
        result = cluster.run_query(
            "trace",
            format_trace_id(1),
            "--coordinator",
            "n0",
            "-o",
            "raw",
            handle_line=lambda line: line_sizes.append(len(line)),
        )
        peak_mb = cluster.get_peak_mb("n0")
    print(f"expected: a truncated timeline of about {MAX_TIMELINE_MB} MiB, and no agent over {ACCEPTED_PEAK_MB} MB")
    print(
        f"observed: exit code {result['exit_code']}, {len(line_sizes)} lines of {sum(line_sizes) >> 20} MiB, "
        f"coordinator {peak_mb} MB, client {result['client_peak_mb']} MB"
    )
    return peak_mb > ACCEPTED_PEAK_MB or sum(line_sizes) >> 20 > 3 * MAX_TIMELINE_MB


run_main(reproduce)
