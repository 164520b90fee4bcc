"""1415. `--follow` has neither the lines of a log that is created and deleted between two listings, nor a gap.

The control keeps the logs, and still creates and deletes lock files in their directory.
"""

# varies: race

import signal
import time

from recorded_cluster import Cluster, Result, run_main
from short_jobs import JOB_COUNT, run_jobs, start_scheduler


def check_behaviour(is_control):
    # A poll that happens to see one of the logs gives a `gone` gap.
    for _ in range(6):
        with Cluster(["scheduler-1", "runner-1"]) as cluster:
            start_scheduler(cluster)
            follower = cluster.start_command("search", "service:job", "--follow")
            time.sleep(2)
            run_jobs(cluster, is_control)
            time.sleep(3)
            follower.send_signal(signal.SIGINT)
            result = Result(follower.communicate(timeout=30)[0], follower.returncode)
        line_count, has_gap = (
            len(result.select_records("line")),
            result.status != "complete" or bool(result.list_gap_reasons()),
        )
        is_correct = (
            line_count == 2 * JOB_COUNT and not has_gap if is_control else line_count == 2 * JOB_COUNT or has_gap
        )
        if is_control or not is_correct:
            break
    return (
        is_correct,
        (
            f"the follower printed {line_count} of {2 * JOB_COUNT} lines; status {result.status}, gaps "
            f"{result.list_gap_reasons()}, {len(result.summary['notices'])} notices"
        ),
    )


run_main(check_behaviour)
