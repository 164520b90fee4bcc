"""2343. A job whose LogRateLimitBurst was raised, and which has lost nothing, gets a lasting gap when it ends.

systemd removes the symlink with the unit's limit when the unit stops. In the control, the unit keeps running.
With --unseen (2471), the job runs and ends between two of the agent's reads of the journal.
"""

# needs: root, journald
# seconds: 20
import os
import signal
import sys
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 12000
LINK_PATH = "/run/systemd/units/log-rate-limit-burst:import.service"


def check_behaviour(is_control):
    set_unit("import.service")
    os.makedirs(os.path.dirname(LINK_PATH))
    os.symlink("1000000", LINK_PATH)
    journald = Journald("RateLimitBurst=10000").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    is_unseen = "--unseen" in sys.argv
    if is_unseen:
        fleet.agents["node"].send_signal(signal.SIGSTOP)
        os.waitpid(fleet.agents["node"].pid, os.WUNTRACED)
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"row {number} imported", PRIORITY=6)
    journald.run_action("--sync")
    if not is_unseen:
        fleet.search_lines("imported")
    if not is_control:
        os.remove(LINK_PATH)
    # The agent caches the limits for 500 ms.
    time.sleep(1)
    fleet.agents["node"].send_signal(signal.SIGCONT)
    time.sleep(10)
    journald.send_entry(MESSAGE="finished", PRIORITY=4)
    journald.run_action("--sync")
    result = fleet.run_query("search", "imported", "--limit=1")
    return (result.count, result.exit_code) == (MESSAGE_COUNT, 0), "all messages, and no gap", result.describe()


run_main(check_behaviour)
