"""2471. A job whose LogRateLimitBurst was raised gets a gap without a loss if the agent never sees it run.

In the control, the unit keeps running.
"""

# needs: root, journald
import os
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 12000
LINK_PATH = "/run/systemd/units/log-rate-limit-burst:import.service"


def check_behaviour(is_control):
    set_unit("import.service")
    os.makedirs(os.path.dirname(LINK_PATH))
    os.symlink("1000000", LINK_PATH)
    journald = Journald("RateLimitBurst=10000\nRateLimitIntervalSec=1h").start()
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"row {number} imported", PRIORITY=6)
    journald.run_action("--sync")
    if not is_control:
        os.remove(LINK_PATH)
    # A gap needs up to 2 s of silence.
    time.sleep(3)
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    result = fleet.run_query("search", "imported", "--limit=1")
    return (result.count, result.exit_code) == (MESSAGE_COUNT, 0), "all messages, and no gap", result.describe()


run_main(check_behaviour)
