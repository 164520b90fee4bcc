"""2506. In one field, `0,250` is 0.25 and `1,250` is 1250, without a flag (the rest of 1771).

A program in a German locale logs `duration_s=%.3f`. With --grouped, it logs `elapsed_ms=%,.2f`, and `1.250,00` is
silently left out. The control has two decimals and no grouping. With --milliseconds (2454), it is `duration_ms`.
"""

import sys
import time

from single_node import Cluster, format_time, run_check, write_log


def check(root, is_control):
    name, filter_text, expected_count = "duration_s", "duration_s>10", 0
    values = ["0,25", "0,73", "1,25", "2,50"] if is_control else ["0,250", "0,730", "1,250", "2,500"]
    if "--milliseconds" in sys.argv:
        name, filter_text = "duration_ms", "duration_ms>10"
    if "--grouped" in sys.argv:
        name, filter_text, expected_count = "elapsed_ms", "elapsed_ms>1000", 2
        values = ["250,00", "730,00", *(["1250,00", "2500,00"] if is_control else ["1.250,00", "2.500,00"])]
    path = f"{root}/logs/app.log"
    write_log(path, [f"{format_time(time.time() - 60)} INFO request done {name}={value}" for value in values])
    observed = Cluster(root, "agent", [path]).start_agent().count_events(filter_text)
    expected = ("complete", expected_count)
    is_flagged = not is_control and observed[0] == "partial"
    return f"`{filter_text}` gives {expected}, or `partial`", observed, observed == expected or is_flagged


run_check(check)
