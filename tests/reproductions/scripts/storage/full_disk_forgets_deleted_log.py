"""1525. A `deleted` gap that arises while the state directory's disk is full is lost at the next restart.

The state directory is a small tmpfs in a mount namespace of this script. --control does not fill it.
"""

# needs: root

import os
import signal
import subprocess
import sys
import time

from single_node import Cluster, check_lost_window, count_window, create_lines, run_check, write_log


def fill_disk(path):
    try:
        with open(path, "ab", buffering=0) as file:
            while True:
                file.write(bytes(4096))
    except OSError:
        pass


def check(root, is_control):
    start_time, path, state_directory = time.time() - 8000, f"{root}/logs/app.log", f"{root}/agent/state"
    window = (start_time + 2199.5, start_time + 2799.5)
    os.makedirs(state_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "tmpfs", state_directory], check=True)
    cluster = Cluster(root, "agent", [path])
    try:
        write_log(path, create_lines(start_time, 1000))
        cluster.start_agent().wait_until_indexed()
        for index in range(1, 4):
            time.sleep(1.5)
            if not is_control:
                fill_disk(f"{state_directory}/filler")
            os.rename(path, f"{path}-{int(start_time) + 1000 * index}")
            write_log(path, create_lines(start_time + 1000 * index, 1000))
            cluster.count_events("*")
        assert count_window(cluster, *window) == ("complete", 600, [])
        os.remove(f"{path}-{int(start_time) + 3000}")
        assert count_window(cluster, *window) == ("partial", 0, ["deleted"])
        time.sleep(2)
        cluster.stop_agent(signal.SIGTERM)
        return check_lost_window(cluster.start_agent(), window, 600)
    finally:
        cluster.stop_agent()
        subprocess.run(["umount", state_directory])


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    command = ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]
    if subprocess.run([*command, "true"]).returncode:
        print("harness failure: cannot create a mount namespace")
        sys.exit(2)
    os.execvpe(command[0], [*command, sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})
run_check(check)
