"""2128. After one short pause of a node, `stats --top --sort max` gives up with most of its timeout left.

Its rows then lack the slowest user. --control has no pause.
"""

# seconds: 25
# varies: race

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from limit_cluster import Cluster, describe_result, format_time, run_main

USER_COUNT, SLOWEST_USER, PAUSE_SECONDS, TIMEOUT_SECONDS = 600000, 123457, 5, 60


def reproduce(is_control):
    with Cluster(["coordinator", "gateway"]) as cluster:
        start = time.time() - 3300
        with open(cluster.get_log_path("gateway"), "w") as file:
            for number in range(USER_COUNT):
                duration = 90000 if number == SLOWEST_USER else number % 977
                file.write(f'{{"time":"{format_time(start + number // 200)}","user":"u-{number}","ms":{duration}}}\n')
        with open(cluster.get_log_path("coordinator"), "w") as file:
            file.write(f'{{"time":"{format_time(start)}","user":"admin","ms":1}}\n')
        cluster.start_agents()
        cluster.wait_until_indexed()
        arguments = ["stats", "--by", "user", "--value", "ms", "--sort", "max", "--top", "1"]
        arguments += ["--coordinator", "coordinator", "--stall-timeout", "10s", "--timeout", f"{TIMEOUT_SECONDS}s"]
        whole_seconds = cluster.run_query(*arguments)["seconds"]
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(cluster.collect_records, *arguments)
            if not is_control:
                time.sleep(whole_seconds * 0.3)
                cluster.processes["gateway"].send_signal(signal.SIGSTOP)
                time.sleep(PAUSE_SECONDS)
                cluster.processes["gateway"].send_signal(signal.SIGCONT)
            result = future.result()
    rows = [(row["group"]["user"], row["value"]["max"]) for row in result["records"]]
    print(f"observed: {whole_seconds:.1f} s without a pause; now rows {rows}; {describe_result(result)}")
    return result["status"] == "truncated" and result["seconds"] + whole_seconds < TIMEOUT_SECONDS / 2


run_main(reproduce)
