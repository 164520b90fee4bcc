"""808. On a remote mount, counts use the old text of a 3 MB log that was edited in place and has also grown.

The mount is bindfs, in a new mount namespace, so this needs root. The control only appends.
"""

# needs: root, fuse

import os
import subprocess
import time

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    Cluster,
    enter_mount_namespace,
    format_event,
    get_current_time,
    get_past_second,
    is_acceptable,
    run_main,
)

LINE_COUNT, SECRET_NUMBERS = 25_000, range(5_000, 20_000, 100)


def check_behaviour(is_control):
    with Cluster(["payment-1"]) as cluster:
        export_directory, mount_path = f"{cluster.root}/export", f"{cluster.root}/logs/payment-1"
        os.mkdir(export_directory)
        start = get_past_second(50 * MINUTE)
        with open(f"{export_directory}/app.log", "w") as file:
            for number in range(LINE_COUNT):
                message = "login with password" if number in SECRET_NUMBERS else "request completed"
                file.write(format_event(start + number * 100 * MILLISECOND, "payment", message, order=number) + "\n")
        subprocess.run(["bindfs", export_directory, mount_path], check=True)
        try:
            cluster.start_agents()
            time.sleep(5)
            if cluster.run_query("stats", "password").count["total"] != len(SECRET_NUMBERS):
                raise RuntimeError("the count before the edit is wrong")
            with open(f"{mount_path}/app.log", "r+b") as file:
                text = file.read()
                if not is_control:
                    file.seek(0)
                    file.write(text.replace(b"password", b"redacted"))
                file.write(
                    format_event(get_current_time(), "payment", "request completed", order=LINE_COUNT).encode() + b"\n"
                )
            old, new = (cluster.run_query("stats", word) for word in ("password", "redacted"))
        finally:
            subprocess.run(["umount", "--lazy", mount_path], check=True)
    old_count, new_count = (len(SECRET_NUMBERS), 0) if is_control else (0, len(SECRET_NUMBERS))
    return is_acceptable(old, old.count["total"] == old_count, is_control) and is_acceptable(
        new, new.count["total"] == new_count, is_control
    ), (
        f"`password` is in {old_count} lines, and counts {old.describe_count()}; `redacted` is in {new_count}, "
        f"and counts {new.describe_count()}"
    )


enter_mount_namespace()
run_main(check_behaviour)
