"""2502. A log whose first sector is overwritten counts as shredded: its intact lines and its new ones are not read.

A disk fault replaces the first 512 bytes of the live log, and the service then logs 3 errors. A search of the last
minute has none of them, and no gap. In the control, the fault replaces the third sector.
"""

import random
import time

from single_node import Cluster, append_lines, count_window, create_lines, run_check, write_log

SECTOR_BYTES, BLOCK_BYTES = 512, 4096


def check(root, is_control):
    start_time, path = time.time() - 8000, f"{root}/logs/app.log"
    lines = create_lines(start_time, 3000)
    # The new lines must not cross a block boundary, after which the file is read again.
    while not 100 < sum(len(line) + 1 for line in lines) % BLOCK_BYTES < 1000:
        lines.pop()
    write_log(path, lines, start_time + 3000)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    assert cluster.count_events("*") == ("complete", len(lines))
    with open(path, "r+b") as file:
        file.seek(2 * SECTOR_BYTES * is_control)
        file.write(random.Random(1).randbytes(SECTOR_BYTES))
    append_lines(path, create_lines(time.time(), 3, "payment failed", 0.001))
    observed = count_window(cluster, time.time() - 60, time.time() + 1, "failed")
    return (
        "3 new lines, or `partial`",
        f"(status, count, gaps) = {observed}; whole retention: {cluster.count_events('*')} of {len(lines) + 3}",
        observed[1] == 3 or observed[0] == "partial",
    )


run_check(check)
