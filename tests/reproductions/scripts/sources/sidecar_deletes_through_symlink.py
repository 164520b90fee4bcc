"""1712. /var/log/.insitu-kept is a symlink to a directory that already has an archive of pods' logs. `keep-pod-logs`
deletes those files, which it has not created. The control has no symlink.
"""

# needs: root

import glob
import os
import time

from source_host import Container, run_main, start_sidecar, write_file


def check_behaviour(is_control):
    Container("shop", "cart-0").write_lines("INFO started")
    for number in range(5):
        write_file(f"/var/log/archive/pods/2026/shop/cart-{number}.log.gz", "of another program")
    if not is_control:
        os.symlink("archive", "/var/log/.insitu-kept")
        os.lchown("/var/log/.insitu-kept", 1000, 1000)
    time.sleep(1.5)
    start_sidecar("--max-age=1s")
    time.sleep(2)
    count = len(glob.glob("/var/log/archive/pods/2026/shop/*"))
    return count == 5, "all 5 files of the archive remain", f"{count} remain"


run_main(check_behaviour)
