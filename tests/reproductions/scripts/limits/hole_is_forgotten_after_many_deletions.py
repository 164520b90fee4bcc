"""1922. After 600 short-lived logs have come and gone, a node with a hole in another log is `complete` again.

--control has 300 short-lived logs.
"""

import os
import time

from limit_cluster import Cluster, describe_result, format_event, format_word, run_main


def reproduce(is_control):
    with Cluster(["node"]) as cluster:
        now = time.time()
        for index, name in enumerate(["payment.log.2", "payment.log.1", "payment.log"]):
            with open(cluster.get_log_path("node", name), "w") as file:
                file.writelines(
                    format_event(now - 1800 + 600 * index + line, level="error", msg="declined") for line in range(100)
                )
        cluster.start_agents()
        cluster.wait_until_indexed()
        os.unlink(cluster.get_log_path("node", "payment.log.1"))
        before = cluster.run_query("search", "service:payment")
        assert before["exit_code"] == 3 and before["count"]["total"] == 200, describe_result(before)
        job_paths = [
            cluster.get_log_path("node", f"job-{format_word(index)}.log") for index in range(300 if is_control else 600)
        ]
        for path in job_paths:
            with open(path, "w") as file:
                file.write(format_event(time.time(), level="info", msg="job finished"))
        cluster.wait_until_indexed()
        for path in job_paths:
            os.unlink(path)
        cluster.wait_until_indexed()
        after = cluster.run_query("search", "service:payment")
    print(f"observed: of 300 lines, before: {describe_result(before)}; afterwards: {describe_result(after)}")
    return after["exit_code"] == 0 or after["count"]["exact"]


run_main(reproduce)
