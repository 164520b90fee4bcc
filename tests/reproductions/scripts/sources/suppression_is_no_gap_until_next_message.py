"""1402. journald suppresses most of a unit's error storm, and the result is complete until the unit logs again.

The control has no rate limit.
"""

# needs: root, journald
from source_host import Journald, create_single_node, run_main, set_unit, wait_until

MESSAGE_COUNT = 300


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald("" if is_control else "RateLimitIntervalSec=1h\nRateLimitBurst=5").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"charge {number} failed", PRIORITY=3)
    journald.run_action("--sync")
    if is_control:
        wait_until("journald has all messages", lambda: len(journald.list_entries("--priority=3")) >= MESSAGE_COUNT)
    result = fleet.search_lines("charge")
    return result.count == MESSAGE_COUNT or result.exit_code == 3, f"{MESSAGE_COUNT} lines, or a gap", result.describe()


run_main(check_behaviour)
