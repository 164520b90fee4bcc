"""1414. A node that a search reaches late omits lines that were on disk before the search, if their writer's clock is 2
s fast.

The agent is paused for 5 s, and the log keeps growing. In the control, the writer's clock is right. The search must
then have those lines, and a concurrent count must still omit the lines that were written over 1 s after its start.
"""

# varies: race

import signal
import time

from recorded_cluster import (
    MINUTE,
    SECOND,
    Cluster,
    Result,
    format_event,
    get_current_time,
    get_past_second,
    is_acceptable,
    run_main,
)

EARLY_COUNT, LATE_COUNT = 30, 30


def check_behaviour(is_control):
    offset = 0 if is_control else 2 * SECOND
    with Cluster(["shop-1", "relay-1"]) as cluster:

        def append_errors(message, count, interval_seconds):
            for number in range(count):
                cluster.append_lines(
                    "relay-1", [format_event(get_current_time() + offset, "firewall", message, "error", rule=number)]
                )
                time.sleep(interval_seconds)

        start = get_past_second(30 * MINUTE)
        for name, service in [("shop-1", "shop"), ("relay-1", "firewall")]:
            cluster.append_lines(
                name, [format_event(start + second * SECOND, service, "connection accepted") for second in range(1790)]
            )
        cluster.start_agents()
        cluster.wait_until_clocks_measured()
        cluster.agents["relay-1"].send_signal(signal.SIGSTOP)
        append_errors("connection denied before the query", EARLY_COUNT, 0.01)
        clients = [
            cluster.start_command(*arguments, "--coordinator", "shop-1")
            for arguments in (["search", "denied", "--limit", "1000"], ["stats", "denied"])
        ]
        time.sleep(2)
        append_errors("connection denied after the query", LATE_COUNT, 0.1)
        cluster.agents["relay-1"].send_signal(signal.SIGCONT)
        search, stats = (Result(client.communicate(timeout=60)[0], client.returncode) for client in clients)
    early_count = sum("before the query" in line["text"] for line in search.select_records("line"))
    is_correct = is_acceptable(search, early_count == EARLY_COUNT, is_control) and (
        not is_control or stats.is_exact and stats.count["total"] == EARLY_COUNT
    )
    return (
        is_correct,
        (
            f"the search returned {early_count} of the {EARLY_COUNT} lines that were on disk before it, with count "
            f"{search.describe_count()}; stats: {stats.describe_count()}"
        ),
    )


run_main(check_behaviour)
