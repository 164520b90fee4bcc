"""2342. The gap of messages that journald has dropped vanishes once the limit that dropped them is no longer set.

The operator raises RateLimitBurst and restarts journald, as the gap's notice suggests. With --unit, the limit is the
unit's own LogRateLimitBurst, and the unit stops, so systemd removes its symlinks. The control keeps the limit.
"""

# needs: root, journald
# seconds: 20
import os
import sys
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 1000
LINK_PATH = "/run/systemd/units/log-rate-limit-burst:shop.service"


def check_behaviour(is_control):
    is_unit_limit = "--unit" in sys.argv
    set_unit("shop.service")
    if is_unit_limit:
        os.makedirs(os.path.dirname(LINK_PATH))
        os.symlink("50", LINK_PATH)
    journald = Journald(f"RateLimitBurst={10000 if is_unit_limit else 50}").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"charge {number} failed", PRIORITY=3)
    journald.run_action("--sync")
    earlier = fleet.search_lines("charge")
    if earlier.count == MESSAGE_COUNT:
        raise RuntimeError(f"journald has dropped nothing: {earlier.describe()}")
    if not is_unit_limit:
        journald.stop()
        journald = Journald(f"RateLimitBurst={50 if is_control else 100000}").start()
    elif not is_control:
        os.remove(LINK_PATH)
    time.sleep(11)
    journald.send_entry(MESSAGE="stopped", PRIORITY=6)
    journald.run_action("--sync")
    result = fleet.search_lines("charge")
    return (
        result.exit_code == 3,
        f"a gap, since the journal has {earlier.count} of {MESSAGE_COUNT} messages",
        f"before: {earlier.describe()}; after: {result.describe()}",
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreadable"})
