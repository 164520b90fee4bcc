"""809. After each restart, a log with a long leading hole is an `unreadable` gap until the agent has read the hole
again.

One block of the hole is allocated, so it may have lines. The control does not restart the agent.
"""

# varies: race
import signal

from recorded_cluster import MINUTE, Cluster, format_event, get_past_second, run_main, wait_until

HOLE_BYTES = 4 << 30


def check_behaviour(is_control):
    with Cluster(["shop-1"]) as cluster:
        with open(cluster.get_log_path("shop-1"), "wb") as file:
            file.seek(HOLE_BYTES // 2)
            file.write(bytes(1 << 20))
            file.seek(HOLE_BYTES)
            file.write(format_event(get_past_second(MINUTE), "shop", "order placed").encode() + b"\n")
        cluster.start_agents()
        wait_until(lambda: cluster.run_query("search", "placed").is_exact, "the hole is read", 120)
        if not is_control:
            cluster.stop_agent("shop-1", signal.SIGTERM)
            cluster.start_agents()
        result = cluster.run_query("search", "placed")
    return result.count[
        "total"
    ] == 1 and result.is_exact, f"the log has one line; the search gives {result.describe_count()}"


run_main(check_behaviour)
