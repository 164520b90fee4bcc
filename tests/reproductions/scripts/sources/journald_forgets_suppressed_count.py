"""2252. journald forgets a unit's count of dropped messages if another unit first logs after the interval has ended.

It then accepts the unit's next message without a report, which ends the gap. The control has no other unit.
"""

# needs: root, journald
import os
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 300


def send_from_other_unit(journald):
    if (pid := os.fork()) == 0:
        set_unit("cron.service")
        journald.send_entry(MESSAGE="job started")
        time.sleep(1)
        os._exit(0)
    os.waitpid(pid, 0)


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald("RateLimitIntervalSec=2s\nRateLimitBurst=5").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"charge {number} failed", PRIORITY=3)
    journald.run_action("--sync")
    time.sleep(2.5)
    if not is_control:
        send_from_other_unit(journald)
    journald.send_entry(MESSAGE="charge failed again", PRIORITY=3)
    journald.run_action("--sync")
    result = fleet.search_lines("charge")
    return result.count > MESSAGE_COUNT or result.exit_code == 3, "all lines, or a gap", result.describe()


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreadable"})
