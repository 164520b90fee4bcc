"""1408. `journalctl --flush` makes a follower print the entries of /run again, under new IDs.

In the control, the flush precedes the entries.
"""

# needs: root, journald
# varies: race
import subprocess
import time
from pathlib import Path

from source_host import Journald, create_single_node, get_root, run_main, wait_until

MESSAGE_COUNT = 5


def check_behaviour(is_control):
    journald = Journald().start(flushes=is_control)
    fleet = create_single_node(['paths = ["/run/log/journal/*/*.journal", "/var/log/journal/*/*.journal"]'])
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"order {number}")
    journald.run_action("--sync")
    fleet.start_agent()
    path = Path(get_root(), "follow.ndjson")
    subprocess.Popen(
        fleet.build_command("search", "order", "--follow", "--since=1h"),
        stdout=path.open("w"),
        stderr=subprocess.DEVNULL,
    )
    wait_until("the follower prints the entries", lambda: f"order {MESSAGE_COUNT - 1}" in path.read_text())
    journald.run_action("--flush")
    journald.send_entry(MESSAGE="order last")
    wait_until("the follower prints the last entry", lambda: "order last" in path.read_text())
    time.sleep(2)
    line_count = path.read_text().count('"type":"line"')
    return line_count == MESSAGE_COUNT + 1, f"{MESSAGE_COUNT + 1} lines", f"{line_count} lines"


run_main(check_behaviour)
