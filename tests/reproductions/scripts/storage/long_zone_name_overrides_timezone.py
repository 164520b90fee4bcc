"""2504. A long zone name that is the same all year overrides the source's `timezone`, so summer lines are 1 h late.

ICU and Java's `vvvv` print `Central European Time` in July too. With --windows, the lines have `Pacific Standard Time`,
which is that zone's ID on Windows in any season. The source has the right `timezone`. The control is in January.
"""

import calendar
import sys
import time

from single_node import Cluster, count_window, run_check, write_log

LINE_COUNT = 20


def check(root, is_control):
    name, zone, standard_hours = ("Central European Time", "Europe/Berlin", 1)
    if "--windows" in sys.argv:
        name, zone, standard_hours = ("Pacific Standard Time", "America/Los_Angeles", -8)
    path = f"{root}/logs/app.log"
    start_time = calendar.timegm((time.gmtime().tm_year - 1, 1 if is_control else 7, 15, 10, 0, 0))
    local_start = start_time + 3600 * (standard_hours + (not is_control))
    lines = [
        f"{time.strftime('%Y-%m-%d %H:%M:%S', time.gmtime(local_start + index))} {name} ERROR payment failed"
        for index in range(LINE_COUNT)
    ]
    write_log(path, lines, start_time + LINE_COUNT)
    cluster = Cluster(root, "agent", [path], source=f'timezone = "{zone}"').start_agent()
    expected, observed = ("complete", LINE_COUNT, []), count_window(cluster, start_time - 60, start_time + 60)
    is_flagged = not is_control and observed[0] == "partial"
    return f"(status, count, gaps) = {expected}, or a gap", observed, observed == expected or is_flagged


run_check(check)
