"""2127. At its timeout, `--by first_error.service` blames the wrong service, in rows that stand for no range.

Four of five failures begin in payment and reach the gateway. The others have only the gateway's error.
--control has the default timeout.
"""

# seconds: 20
# varies: race

import time

from limit_cluster import Cluster, describe_result, format_span_id, format_time, format_trace_id, run_main

TRACE_COUNT = 400000


def write_log(path, start):
    with open(path, "w") as file:
        for number in range(TRACE_COUNT):
            prefix = f'{{"time":"{format_time(start + number / 140)}","trace_id":"{format_trace_id(number)}"'
            parent, child = format_span_id(2 * number), format_span_id(2 * number + 1)
            gateway = f'{prefix},"service":"gateway","span_id":"{parent}"'
            payment = f'{prefix},"service":"payment","span_id":"{child}","parent_span_id":"{parent}"'
            level = "error" if number % 5 else "info"
            file.write(f'{gateway},"level":"info"}}\n{payment},"level":"{level}"}}\n{gateway},"level":"error"}}\n')


def list_rows(result):
    return [(row["group"]["first_error.service"], row["count"], row["partial"]) for row in result["records"]]


def reproduce(is_control):
    with Cluster(["host"], defaults="limits.scan_threads = 1") as cluster:
        start = time.time() - 3300
        write_log(cluster.get_log_path("host"), start)
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["traces", "{service:gateway level:error}", "--by", "first_error.service"]
        arguments += ["--until", format_time(start + 3000)]
        whole = cluster.collect_records(*arguments, "--since", format_time(start))
        timeout = "60s" if is_control else f"{round(whole['seconds'] * 200)}ms"
        result = cluster.collect_records(*arguments, "--since", format_time(start), "--timeout", timeout)
        since = result["coverage"]["nodes"][0]["ranges"][0]["from"]
        rerun = cluster.collect_records(*arguments, "--since", since)
    print(f"observed: with --timeout {timeout}, rows {list_rows(result)}; {describe_result(result)}")
    print(f"observed: rerun since {since}, rows {list_rows(rerun)}; {describe_result(rerun)}")
    return [row[:2] for row in list_rows(result)] != [row[:2] for row in list_rows(rerun)]


run_main(reproduce)
