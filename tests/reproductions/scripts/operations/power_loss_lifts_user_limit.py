"""1591. A limit that `user add --groups` has confirmed must survive a power loss of the operator's machine, and so the
next renewal.

The operator's directory is on an ext4 image. A copy of the image, taken when the command has exited, is the disk after
a power loss. The control calls syncfs before that. Needs root and loop devices.
"""

# needs: root, block-device

import os
import shutil
import subprocess

from fleet_support import IS_CONTROL, enter_namespaces, get_last_line, run_reproduction, write_log


def mount_image(fleet, image_path, mount_path):
    os.makedirs(mount_path)
    subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
    fleet.cleanups.append(lambda: subprocess.run(["umount", mount_path]))
    fleet.directory = f"{mount_path}/cluster"


def reproduce(fleet):
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", f"{fleet.root}/disk.img", "32M"], check=True, capture_output=True)
    mount_image(fleet, f"{fleet.root}/disk.img", f"{fleet.root}/before")
    write_log(fleet.get_log_path("payment-1", "cards.log"), ["cards event"] * 4)
    fleet.deploy(
        ["payment-1", "web-1"],
        settings={"payment-1": 'source = [{ paths = ["app.log"] }, { paths = ["cards.log"], group = "payments" }]'},
    )
    fleet.add_user("bob")
    subprocess.run(["sync", "-f", fleet.directory], check=True)
    fleet.add_user("bob", "--groups", "default")
    if IS_CONTROL:
        subprocess.run(["sync", "-f", fleet.directory], check=True)
    shutil.copy(f"{fleet.root}/disk.img", f"{fleet.root}/crashed.img")
    assert fleet.search(user="bob").count_lines("cards event") == 0
    mount_image(fleet, f"{fleet.root}/crashed.img", f"{fleet.root}/after")
    with open(f"{fleet.directory}/user-groups.toml") as file:
        record = " ".join(file.read().split())
    renewal = fleet.run_operator_command("user", "add", "bob", check=False)
    if renewal.returncode != 0:
        return True, f"the renewal is refused: {get_last_line(renewal.output)}"
    fleet.install_user("bob")
    leaked_count = fleet.search(user="bob").count_lines("cards event")
    return (
        leaked_count == 0,
        (
            f"user-groups.toml after the power loss: {record}; after a renewal, bob reads {leaked_count} of the 4 "
            f"lines of the group payments"
        ),
    )


enter_namespaces()
run_reproduction(reproduce)
