"""2347. A unit's next message erases the gap of its dropped ones if it follows the last accepted one in an interval.

journald's period starts with the first message, so it can expire earlier, and another unit then makes journald forget
the count. With --restart, a restart of journald does that. In the control, journald keeps the count and reports it.
"""

# needs: root, journald
# seconds: 15
import os
import sys
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 1000
INTERVAL = 8


def send_from_other_unit(journald):
    if (pid := os.fork()) == 0:
        set_unit("cron.service")
        journald.send_entry(MESSAGE="job started")
        time.sleep(0.3)
        os._exit(0)
    os.waitpid(pid, 0)


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald(f"RateLimitIntervalSec={INTERVAL}s\nRateLimitBurst=50").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    journald.send_entry(MESSAGE="charge failed once", PRIORITY=3)
    period_end = time.time() + INTERVAL
    time.sleep(INTERVAL - 3)
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"charge {number} failed", PRIORITY=3)
    journald.run_action("--sync")
    earlier = fleet.search_lines("charge")
    time.sleep(max(period_end + 0.5 - time.time(), 0))
    if "--restart" in sys.argv and not is_control:
        journald.stop()
        journald.start()
    elif not is_control:
        send_from_other_unit(journald)
    journald.send_entry(MESSAGE="charge failed again", PRIORITY=3)
    journald.run_action("--sync")
    result = fleet.search_lines("charge")
    return (
        result.count == MESSAGE_COUNT + 2 or result.exit_code == 3,
        f"{MESSAGE_COUNT + 2} lines, or a gap",
        f"before the next message: {earlier.describe()}; after it: {result.describe()}",
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreadable"})
