"""2503. An edit that loses no line leaves a permanent hole if the log's last lines have no timestamp.

The service crashed 10 minutes after its last record. An operator redacts a token with `sed -i`, which keeps the length.
In the control, the log has no crash output.
"""

import subprocess
import time

from single_node import Cluster, count_window, create_lines, run_check, write_log


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines = create_lines(start_time, 3000, "request done token=abc") + ["panic: nil map", "Killed"] * (not is_control)
    write_log(f"{path}.1", create_lines(start_time - 1000, 1000), start_time)
    write_log(path, lines, start_time + 3600)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    window, expected = (start_time - 0.5, time.time() + 500), ("complete", len(lines), [])
    assert count_window(cluster, *window) == expected
    subprocess.run(["sed", "-i", "2000,$s/token=abc/token=xxx/", path], check=True)
    count_window(cluster, *window)
    cluster.wait_until_indexed()
    observed = count_window(cluster, *window)
    return f"(status, count, gaps) = {expected}", observed, observed == expected


run_check(check)
