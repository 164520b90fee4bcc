"""2861. A Python job that crashes with an error of its process pool has no error: the crash joins its last INFO record.

The output is that of a real job, in a container's log. In the control, the job fails without a pool.
"""

import subprocess
import sys

from log_cluster import Cluster, format_milliseconds, get_start_time, run_script

JOB = """
import concurrent.futures, logging, multiprocessing, sys
logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
logging.info("Processing batch 7")
if sys.argv[1] == "pool":
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        pool.submit(int, "x").result()
int("x")
"""


def check_behavior(is_control):
    job = subprocess.run(
        [sys.executable, "-c", JOB, "direct" if is_control else "pool"], check=False, capture_output=True, text=True
    )
    if job.returncode != 1:
        raise RuntimeError(f"the job exited with {job.returncode}, expected 1")
    time = format_milliseconds(get_start_time(0))
    with Cluster({"shop/job.log": [f"{time} stderr F {line}" for line in job.stderr.splitlines()]}) as cluster:
        result = cluster.run_query("search", "level>=error")
    return result.count == 1 or not result.is_complete, f"`level>=error` finds {result}, expected 1"


if __name__ == "__main__":
    run_script(check_behavior)
