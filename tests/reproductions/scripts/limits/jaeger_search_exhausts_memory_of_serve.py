"""1487. A Jaeger search holds all its timelines in memory, so one within the documented limits takes `serve` past the
chart's 2 GiB.

1,500 requests each log 3 lines in 300 spans. With `--control`, the same traces are read from `/api/v1/traces`, which
streams them.
"""

# seconds: 105
# varies: memory

import http.client
import random
import time

from limit_cluster import Cluster, format_span_id, format_time, format_trace_id, run_main

TRACE_COUNT, SPAN_COUNT, LINES_PER_SPAN = 1_500, 300, 3
# `serve.resources.limits.memory` of packaging/kubernetes/chart/values.yaml.
CHART_MEMORY_LIMIT_MB = 2048


def write_logs(cluster):
    start, generator = time.time() - 1800, random.Random(1)
    files = [open(cluster.get_log_path(name), "w") for name in cluster.node_names]
    for trace in range(TRACE_COUNT):
        trace_id, root = format_trace_id(trace), format_span_id(trace * SPAN_COUNT)
        for event in range(SPAN_COUNT * LINES_PER_SPAN):
            span = event // LINES_PER_SPAN
            files[span % len(files)].write(
                f'{{"time":"{format_time(start + trace / 2 + event / 2000)}","level":"info",'
                f'"service":"s{span % 70}","trace_id":"{trace_id}",'
                f'"span_id":"{format_span_id(trace * SPAN_COUNT + span)}","parent_span_id":"{root}","msg":"step '
                f'{event} done","token":"{generator.randbytes(40).hex()}"}}\n'
            )
    for file in files:
        file.close()


def reproduce(is_control):
    with Cluster(["n0", "n1"], defaults="limits.scan_threads = 2", memory_cap_mb=CHART_MEMORY_LIMIT_MB) as cluster:
        write_logs(cluster)
        cluster.start_agents()
        cluster.wait_until_indexed()
        cluster.start_server()
        path = (
            f"/api/v1/traces?query=%7Bservice:s1%7D&limit={TRACE_COUNT}"
            if is_control
            else f"/api/traces?service=s1&limit={TRACE_COUNT}"
        )
        try:
            response = cluster.open_url(path)
            outcome = (
                f"HTTP {response.status} with {sum(map(len, iter(lambda: response.read(1 << 20), b''))) >> 20} MiB"
            )
        except (OSError, http.client.HTTPException) as error:
            outcome = repr(error)
        peak_mb, is_killed = cluster.get_peak_mb("serve"), "serve" in cluster.capped_mb
    print(
        f"expected: the traces, a part of them with a warning, or an HTTP error, with `serve` below "
        f"{CHART_MEMORY_LIMIT_MB} MB"
    )
    print(f"observed: {outcome}; serve reached {peak_mb} MB, killed={is_killed}")
    return is_killed


run_main(reproduce)
