"""2457. A payload's `date` that is an hour before `timestamp` moves the events of a log that was copied hours later.

With --shipped, `date` is a shipper's, `timestamp` is in UTC+1, and the copy is made soon after the last event. That log
must stay exact. In the control, `date` is the last field.
"""

import json
import os
import sys
import time

from single_node import Cluster, count_window, run_check, write_log

EVENT_COUNT = 10


def check(root, is_control):
    is_shipped = "--shipped" in sys.argv and not is_control
    start_time, path = int(time.time()) - 6 * 3600, f"{root}/logs/app.log"
    os.environ["TZ"], lines = "UTC", []
    for event_time in range(start_time, start_time + 60 * EVENT_COUNT, 60):
        local_time = event_time + 3600 * is_shipped
        payload = {"date": local_time - 3600 + 0.123456}
        timestamp = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(local_time))
        record = {"event": "report failed", "level": "error", "timestamp": timestamp}
        lines.append(json.dumps(record | payload if is_control else payload | record))
    write_log(path, lines, event_time + (1300 if is_shipped else 4 * 3600 + 1300))
    cluster = Cluster(root, "agent", [path]).start_agent()
    expected = ("complete", EVENT_COUNT, [])
    observed = count_window(cluster, start_time - 60, start_time + 660, "level:error")
    is_flagged = not is_control and not is_shipped and observed[0] == "partial"
    return f"(status, count, gaps) = {expected}", observed, observed == expected or is_flagged


run_check(check)
