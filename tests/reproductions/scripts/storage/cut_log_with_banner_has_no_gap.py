"""2081. A cut log has no `deleted` gap if text without timestamps regrows it past its old length.

While the agent is down, the live log loses its last 10 lines. Its service restarts, prints a banner of 9 lines and logs
100 lines. --control omits the banner. With --undated-end, a `panic:` has followed those 10 lines. With --banner-only
(2455), the service logs nothing after the banner.
"""

import os
import signal
import sys
import time

from single_node import Cluster, append_lines, check_lost_window, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines, window = create_lines(start_time, 3000), (start_time + 2989.5, start_time + 2999.5)
    write_log(f"{path}.1", create_lines(start_time - 1000, 1000), start_time)
    has_undated_end = "--undated-end" in sys.argv
    write_log(path, lines + ["panic: nil map"] * has_undated_end, start_time + 3000 + 600 * has_undated_end)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert count_window(cluster, *window) == ("complete", 10, [])
    cluster.stop_agent(signal.SIGTERM)
    os.truncate(path, sum(len(line) + 1 for line in lines[:2990]))
    banner = [] if is_control else ["  :: Spring Boot :: " + "=" * 50] * 9
    later_lines = [] if "--banner-only" in sys.argv else create_lines(start_time + 4000, 100, "started")
    append_lines(path, banner + later_lines)
    return check_lost_window(cluster.start_agent(), window, 10)


run_check(check)
