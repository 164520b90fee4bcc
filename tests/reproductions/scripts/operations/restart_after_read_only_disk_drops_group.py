"""2207. A pool's source gets a group while a member's disk is read-only. The pool is removed, and the disk repaired.

The agent restarts with the earlier settings, so a limited user reads the log. The control's disk stays writable.
"""

# needs: root

import os
import subprocess
import time

from fleet_support import (
    IS_CONTROL,
    REGISTRARS,
    enter_namespaces,
    remount_directory,
    run_reproduction,
    wait_until,
    write_log,
)


def reproduce(fleet):
    directory = f"{fleet.root}/state/web-1"
    os.makedirs(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "none", directory], check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", directory]))
    pool = f'[pool.web]\nephemeral = true\n[[pool.web.source]]\npaths = ["{fleet.get_log_path("web-1")}"]\n'
    fleet.deploy(REGISTRARS, REGISTRARS, pool)
    fleet.add_user("bob", "--groups", "default")
    fleet.create_token("web")
    write_log(fleet.get_log_path("web-1"), ["card number"])
    fleet.start_pool_agents("web-1")
    time.sleep(1)
    if not IS_CONTROL:
        remount_directory(directory, "ro")

    def is_hidden():
        result = fleet.search(user="bob")
        return result.status == "complete" and not result.count_lines("card number")

    for pools in [pool + 'group = "payments"\n', "[pool.other]\n"]:
        fleet.initialize(REGISTRARS, REGISTRARS, pools)
        fleet.run_operator_command("node", "publish", check=False)
        assert wait_until(is_hidden, 60), fleet.search(user="bob").describe()
    fleet.stop_agents("web-1")
    remount_directory(directory, "rw")
    fleet.spawn_pool_agent("web-1")
    # A coordinator that has not reconnected yet would hide the log.
    result = fleet.search_after_start("web-1", "card number", "bob")
    line_count = result.count_lines("card number")
    return line_count == 0, f"bob reads {line_count} lines of the group: {result.describe()}"


enter_namespaces()
run_reproduction(reproduce)
