"""2329. In the layout `[time] [info] message` with whole seconds, a message's first word replaces the level `info`.

The control has milliseconds.
"""

from log_cluster import Cluster, add_seconds, get_start_time, run_script

MESSAGES = ["worker 1 is idle", "alert: sent to the pager", "[alert] rule 7 evaluated", "ERROR count is 0"]


def check_behavior(is_control):
    start, fraction = get_start_time(), ".011" if is_control else ""
    lines = [
        f"[{add_seconds(start, number):%Y-%m-%d %H:%M:%S}{fraction}] [info] {message}"
        for number, message in enumerate(MESSAGES)
    ]
    with Cluster({"web/monitor.log": lines}) as cluster:
        result = cluster.run_query("search", "level>=error")
    return result.count == 0 or not result.is_complete, f"`level>=error` finds {result}, expected 0"


if __name__ == "__main__":
    run_script(check_behavior)
