"""1415. The lines of a log that is created and deleted between two listings are `certain` absences.

The control keeps the logs, and still creates and deletes lock files in their directory.
"""

# varies: race

import time

from recorded_cluster import Cluster, run_main
from short_jobs import FAILURE_INTERVAL, JOB_COUNT, run_jobs, start_scheduler


def check_behaviour(is_control):
    # A listing that happens to see one of the logs gives a `deleted` gap, which makes all absences possible.
    for _ in range(4):
        with Cluster(["scheduler-1", "runner-1"]) as cluster:
            start_scheduler(cluster)
            run_jobs(cluster, is_control)
            time.sleep(3)
            result = cluster.run_query(
                "traces", '{"job dispatched"} and not {"job finished"}', "--settle", "1s", "--limit", "0"
            )
        expected_count = JOB_COUNT // FAILURE_INTERVAL
        is_correct = (
            result.is_exact and result.count["total"] == result.count["certain"] == expected_count
            if is_control
            else result.count["certain"] <= expected_count
        )
        if is_control or not is_correct:
            break
    return (
        is_correct,
        f"{expected_count} of {JOB_COUNT} jobs did not finish; the pattern gives {result.describe_count()}",
    )


run_main(check_behaviour)
