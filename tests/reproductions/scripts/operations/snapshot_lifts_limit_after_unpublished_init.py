"""2022. `user add --groups` tells no agent if an `init` is not yet published. After a rollback of the operator's
directory by a file system snapshot, a renewal lifts the limit, although all agents have answered each command.

The directory is on an ext4 image, so this needs root and a loop device. The control runs `node publish` after `init`.
"""

# needs: root, block-device

import os
import shutil
import subprocess

from fleet_support import IS_CONTROL, enter_namespaces, get_last_line, run_reproduction, write_log

SOURCES = 'source = [{ paths = ["app.log"] }, { paths = ["cards.log"], group = "payments" }]\n'


def reproduce(fleet):
    image, snapshot = f"{fleet.root}/current.ext4", f"{fleet.root}/snapshot.ext4"

    def mount_image(path):
        subprocess.run(["mount", "-o", "loop", path, fleet.directory], check=True)

    def unmount_image():
        subprocess.run(["umount", fleet.directory], check=True)

    os.mkdir(fleet.directory)
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", image, "16M"], check=True, stdout=subprocess.DEVNULL)
    mount_image(image)
    fleet.cleanups.append(unmount_image)
    write_log(fleet.get_log_path("a", "cards.log"), [f"card {index}" for index in range(4)])
    fleet.deploy(["a", "b"], settings={"a": SOURCES})
    fleet.add_user("bob", "--all-groups")
    fleet.initialize(["a", "b"], settings={"a": SOURCES, "b": 'labels = { zone = "east" }'})
    if IS_CONTROL:
        fleet.run_operator_command("node", "publish")
    unmount_image()
    shutil.copy(image, snapshot)
    mount_image(image)
    assert "warning" not in fleet.run_operator_command("user", "add", "bob", "--groups", "default").output
    unmount_image()
    mount_image(snapshot)
    renewal = fleet.run_operator_command("user", "add", "bob", check=False)
    if renewal.returncode != 0:
        return "node pull" in renewal.output, f"the renewal is refused: {get_last_line(renewal.output)}"
    fleet.install_user("bob")
    line_count = fleet.search(user="bob").count_lines("card ")
    return (
        line_count == 0,
        f"the renewed user reads {line_count} of 4 lines of `payments`; warning: {'warning' in renewal.output}",
    )


enter_namespaces()
run_reproduction(reproduce)
