"""1518. A zero-filled `deleted-logs-v1` in the state directory removes all `deleted` gaps, without a warning.

--control leaves the file intact.
"""

import glob
import os
import signal
import time

from single_node import Cluster, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    window = (start_time + 2499.5, start_time + 3499.5)
    write_log(f"{path}.2", create_lines(start_time - 1000, 1000), start_time)
    write_log(f"{path}.1", create_lines(start_time, 4000), start_time + 4000)
    write_log(path, create_lines(start_time + 4000, 1000), start_time + 5000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    os.remove(f"{path}.1")
    assert count_window(cluster, *window) == ("partial", 0, ["deleted"])
    cluster.stop_agent(signal.SIGTERM)
    state_paths = glob.glob(f"{cluster.directory}/state/files/deleted-logs-*")
    assert state_paths
    for state_path in state_paths * (not is_control):
        with open(state_path, "r+b") as file:
            file.write(bytes(os.path.getsize(state_path)))
    try:
        cluster.start_agent()
    except RuntimeError:
        return "a gap, or a refusal to start", "the agent refuses to start", not is_control
    return check_lost_window(cluster, window, 1000)


run_check(check)
