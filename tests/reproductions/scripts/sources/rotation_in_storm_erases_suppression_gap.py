"""2344. If the journal was rotated near the end of a storm, the unit's next message erases the gap of its dropped ones.

As in bug 2252, another unit makes journald forget its count. The control has no rotation.
"""

# needs: root, journald
import os
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 1000
# journald accepts up to about 3.5 times RateLimitBurst here.
BURST = 100


def send_from_unit(journald, unit, message_count):
    if (pid := os.fork()) == 0:
        set_unit(unit)
        for _ in range(message_count):
            journald.send_entry(MESSAGE=f"from {unit}")
        time.sleep(0.5)
        os._exit(0)
    os.waitpid(pid, 0)


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald(f"RateLimitIntervalSec=4s\nRateLimitBurst={BURST}").start()
    send_from_unit(journald, "probe.service", MESSAGE_COUNT)
    accepted_count = len(journald.list_entries("_SYSTEMD_UNIT=probe.service"))
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    time.sleep(5.5)
    since = f"--since={time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())}"
    for number in range(MESSAGE_COUNT):
        if number == accepted_count - BURST // 2 and not is_control:
            journald.run_action("--sync")
            journald.run_action("--rotate")
        journald.send_entry(MESSAGE=f"charge {number} failed", PRIORITY=3)
    journald.run_action("--sync")
    time.sleep(4.5)
    earlier = fleet.search_lines("charge", since)
    send_from_unit(journald, "cron.service", 1)
    journald.send_entry(MESSAGE="charge failed again", PRIORITY=3)
    journald.run_action("--sync")
    result = fleet.search_lines("charge", since)
    return (
        result.count > MESSAGE_COUNT or result.exit_code == 3,
        f"{MESSAGE_COUNT + 1} lines, or a gap",
        f"before the next message: {earlier.describe()}; after it: {result.describe()}",
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreadable"})
