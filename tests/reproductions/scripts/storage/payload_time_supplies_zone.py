"""2501. A payload's time that is the first field, and whole hours from the logger's, moves every event by those hours.

A job reports on the last hour. Its records have `start_time` in epoch seconds, and then the logger's `timestamp` in
UTC without a zone. The source has `timezone = "UTC"`. In the control, `start_time` is the last field.
With --date (2456), that field is named `date`, and the source has no `timezone`. With --copied (2457), the log is
a copy with a later modification time.
"""

import json
import os
import sys
import time

from single_node import Cluster, count_window, run_check, write_log

EVENT_COUNT = 10


def check(root, is_control):
    start_time, path = int(time.time()) - 700, f"{root}/logs/app.log"
    name, source = ("date", "") if "--date" in sys.argv else ("start_time", 'timezone = "UTC"')
    os.environ["TZ"], lines = "UTC", []
    for event_time in range(start_time, start_time + 60 * EVENT_COUNT, 60):
        payload = {name: event_time - 3600 + 0.123456}
        timestamp = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(event_time))
        record = {"event": "report failed", "level": "error", "timestamp": timestamp}
        lines.append(json.dumps(record | payload if is_control else payload | record))
    write_log(path, lines, event_time + 150 * ("--copied" in sys.argv))
    cluster = Cluster(root, "agent", [path], source=source).start_agent()
    expected = ("complete", EVENT_COUNT, [])
    observed = count_window(cluster, start_time - 60, start_time + 660, "level:error")
    is_flagged = not is_control and observed[0] == "partial"
    return f"(status, count, gaps) = {expected}, or a gap", observed, observed == expected or is_flagged


run_check(check)
