"""1761. A line filter of Loki's API tests the CRI or Docker envelope together with the container's output.

In the control the same lines are in plain files.
"""

import time

from input_cluster import Cluster, format_record, format_time, run_check

TEXT_LINES = ["INFO cache warmed", "INFO order placed", "ERROR order rejected"]
JSON_LINES = ['{"level":"info","msg":"order placed"}', '{"level":"error","msg":"order rejected"}']
EXPECTED_COUNTS = {
    '{service_name="text"} |~ "(?i)err"': 1,
    '{service_name="text"} |~ "^ERROR"': 1,
    '{service_name="json"} |= `"level":"error"`': 1,
    '{service_name="json"} != "log"': 2,
}


def check_behaviour(is_control):
    timestamp = format_time(time.time() - 60)
    with Cluster() as cluster:
        cluster.write_log(
            "text.log", "".join(f"{line}\n" if is_control else f"{timestamp} stderr F {line}\n" for line in TEXT_LINES)
        )
        cluster.write_log(
            "json.log",
            "".join(
                f"{line}\n" if is_control else format_record(log=f"{line}\n", stream="stdout", time=timestamp)
                for line in JSON_LINES
            ),
        )
        cluster.start_agents()
        cluster.start_server()
        counts = {query: cluster.count_loki_lines(query) for query in EXPECTED_COUNTS}
    return counts == EXPECTED_COUNTS, EXPECTED_COUNTS, counts


run_check(check_behaviour)
