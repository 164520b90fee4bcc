"""2123. Sampled graphs are `truncated` at three times the time that they need, since they first try an exact part.

--control has `--lookback 0`, with which the first range gives the right number of traces.
"""

# seconds: 25
# varies: latency

import time

from limit_cluster import Cluster, describe_result, format_span_id, format_time, format_trace_id, run_main

SECOND_COUNT, TRACES_PER_SECOND, QUERY_COUNT = 3000, 400, 12


def write_log(path, start):
    with open(path, "w") as file:
        for second in range(SECOND_COUNT):
            for number in range(second * TRACES_PER_SECOND, (second + 1) * TRACES_PER_SECOND):
                prefix = f'{{"time":"{format_time(start + number / TRACES_PER_SECOND)}",'
                prefix += f'"trace_id":"{format_trace_id(number)}"'
                parent, child = format_span_id(2 * number), format_span_id(2 * number + 1)
                file.write(
                    f'{prefix},"service":"a","span_id":"{parent}"}}\n'
                    f'{prefix},"service":"b","span_id":"{child}","parent_span_id":"{parent}"}}\n'
                )


def reproduce(is_control):
    with Cluster(["host"], defaults="limits.scan_threads = 1") as cluster:
        start = time.time() - 3300
        write_log(cluster.get_log_path("host"), start)
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["graph", "--since", format_time(start), "--until", format_time(start + SECOND_COUNT)]
        arguments += ["--lookback", "0"] if is_control else []
        whole_seconds = max(result["seconds"] for result in cluster.run_concurrent_queries(QUERY_COUNT, *arguments))
        has_truncation = False
        for factor in (1.5, 2, 3):
            timeout = f"{round(whole_seconds * factor * 1000)}ms"
            results = cluster.run_concurrent_queries(QUERY_COUNT, *arguments, "--timeout", timeout)
            truncated = [result for result in results if result["status"] == "truncated"]
            print(
                f"observed: all {QUERY_COUNT} take {whole_seconds:.1f} s with the default timeout; with {timeout}, "
                f"{len(truncated)} are truncated: {describe_result((truncated or results)[0])}"
            )
            has_truncation |= len(truncated) > QUERY_COUNT / 2
    return has_truncation


run_main(reproduce)
