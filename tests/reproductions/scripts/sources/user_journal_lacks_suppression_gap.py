"""1709. Journald drops messages of a service that logs to user-1000.journal, and reports that in system.journal. A user
with only the group of the first file gets no gap. The control has no rate limit.
"""

# needs: root, journald

import time

from source_host import Journald, create_single_node, run_main, set_unit


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald("" if is_control else "RateLimitIntervalSec=2s\nRateLimitBurst=5").start()
    fleet = create_single_node(
        [
            'paths = ["/var/log/journal/*/user-1000.journal"]\ngroup = "shop"',
            'paths = ["/var/log/journal/*/system.journal"]\ngroup = "platform"',
        ]
    )
    fleet.run_operator_command("user", "add", "developer", "--groups=shop")
    fleet.start_agent()
    for number in range(300):
        journald.send_entry(MESSAGE=f"order {number}", user_id=1000)
    time.sleep(2.5)
    journald.send_entry(MESSAGE="order 300", user_id=1000)
    if any("Suppressed" in entry["MESSAGE"] for entry in journald.list_entries()) == is_control:
        raise RuntimeError("journald must report suppressed messages, except in the control")
    unlimited, limited = fleet.search_lines("order"), fleet.search_lines("order", user="developer")
    return (
        limited.count == 301 or limited.exit_code == 3,
        "301 lines, or a gap",
        f"the limited user: {limited.describe()}; admin: {unlimited.describe()}",
    )


run_main(check_behaviour)
