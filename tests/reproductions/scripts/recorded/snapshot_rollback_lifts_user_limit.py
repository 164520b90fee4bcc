"""811. After the operator's directory is rolled back by a file system snapshot, a renewal lifts a user's later limit,
although all agents answer.

The directory is on an ext4 image, and the snapshot is a copy of that image, so this needs root and a loop device. The
control mounts the image again without a rollback. A renewal without flags must then keep the limit, and `--all-groups`
must renew an unlimited user.
"""

# needs: root, block-device

import os
import shutil
import subprocess

from recorded_cluster import MINUTE, SECOND, Cluster, enter_mount_namespace, format_event, get_past_second, run_main

LINE_COUNT = 500
SOURCES = '[{ paths = ["LOGS/cards.log"], group = "payments" }, { paths = ["LOGS/web.log"] }]'


class ImageCluster(Cluster):
    """The operator's directory is a mounted image."""

    def run_init(self, binary=None):
        os.mkdir(f"{self.root}/cluster")
        subprocess.run(
            ["mkfs.ext4", "-q", "-I", "256", f"{self.root}/current.ext4", "16M"], check=True, stdout=subprocess.DEVNULL
        )
        self.mount_image("current")
        super().run_init(binary)

    def mount_image(self, name):
        subprocess.run(["mount", "-o", "loop", f"{self.root}/{name}.ext4", f"{self.root}/cluster"], check=True)

    def unmount_image(self):
        subprocess.run(["umount", f"{self.root}/cluster"], check=True)

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", f"{self.root}/cluster"])
        super().__exit__()


def check_behaviour(is_control):
    with ImageCluster(["payment-1", "shop-1"], {"payment-1": SOURCES}) as cluster:
        start = get_past_second(30 * MINUTE)
        for file_name, message in [("cards.log", "card authorized"), ("web.log", "page served")]:
            cluster.append_lines(
                "payment-1",
                [format_event(start + number * SECOND, None, message, order=number) for number in range(LINE_COUNT)],
                file_name,
            )
        cluster.start_agents()
        cluster.run_operator("user", "add", "contractor", "--all-groups")
        cluster.unmount_image()
        shutil.copy(f"{cluster.root}/current.ext4", f"{cluster.root}/snapshot.ext4")
        cluster.mount_image("current")
        cluster.run_operator("user", "add", "contractor", "--groups", "default")
        cluster.unmount_image()
        cluster.mount_image("current" if is_control else "snapshot")
        renewal = cluster.run_operator("user", "add", "contractor", must_succeed=False)
        if renewal.returncode != 0:
            return not is_control, f"the renewal was refused: {renewal.stderr.strip()[-200:]!r}"
        cluster.run_operator("user", "add", "admin", "--all-groups", must_succeed=is_control)
        grouped, ungrouped = (cluster.run_query("search", word, user="contractor") for word in ("authorized", "served"))
    return grouped.count["total"] == 0 and ungrouped.is_exact and ungrouped.count["total"] == LINE_COUNT, (
        f"after the renewal (stderr {renewal.stderr.strip()!r}), the user of `default` finds "
        f"{grouped.count['total']} of {LINE_COUNT} lines of `payments`"
    )


enter_mount_namespace()
run_main(check_behaviour)
