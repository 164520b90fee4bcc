"""1482. If a linked line is in more traces than 256 times its length in bytes, `then` takes the lines of one file in
the wrong order.

4 nodes each enqueue 9,000 requests into one job, which is within the limit of 10,000 parents on a node. The worker logs
`loading` 8 times, and later `done`, with only the job's ID. With `--control`, each node enqueues 4,000 requests.
"""

import time

from limit_cluster import Cluster, format_event, format_trace_id, run_main

API_NODE_NAMES, LOADING_COUNT = ["api-0", "api-1", "api-2", "api-3"], 8


def reproduce(is_control):
    requests_per_node = 4_000 if is_control else 9_000
    trace_count, start = requests_per_node * len(API_NODE_NAMES), time.time() - 600
    with Cluster(["worker", *API_NODE_NAMES]) as cluster:
        for node, name in enumerate(API_NODE_NAMES):
            with open(cluster.get_log_path(name), "w") as file:
                file.writelines(
                    format_event(
                        start + index / 1000,
                        trace_id=format_trace_id(node * requests_per_node + index),
                        job_id="job-77",
                        msg="enqueued",
                    )
                    for index in range(requests_per_node)
                )
        with open(cluster.get_log_path("worker"), "w") as file:
            file.writelines(
                format_event(start + 20 + index, job_id="job-77", msg="loading") for index in range(LOADING_COUNT)
            )
        cluster.start_agents()
        cluster.wait_until_indexed()
        # The indexer has seen the earlier lines, as it does every few seconds in a live log, so this one is in
        # another block.
        with open(cluster.get_log_path("worker"), "a") as file:
            file.write(format_event(start + 60, job_id="job-77", msg="done"))
        cluster.wait_until_indexed()
        observations, is_wrong = [], False
        for pattern, expected_count in [
            ("{done} then {loading}", 0),
            (f"{{loading}} times {LOADING_COUNT} then {{done}}", trace_count),
        ]:
            result = cluster.run_query("traces", pattern, "--link", "job_id", "--limit", "0")
            count = result["count"]
            is_wrong |= result["status"] == "complete" and not count["certain"] <= expected_count <= count["total"]
            observations.append(
                f"{pattern} is {result['status']} with {count['total']} matches, {count['certain']} certain "
                f"(expected {expected_count})"
            )
    print("observed:", "; ".join(observations))
    return is_wrong


run_main(reproduce)
