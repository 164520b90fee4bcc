"""2348. A follower keeps the gap of a burst that journald has accepted whole, after later messages have ended it.

The limits are journald's defaults. The control's burst is below RateLimitBurst.
"""

# needs: root, journald
# seconds: 12
import json
import signal
import subprocess
import time

from source_host import Journald, create_single_node, run_main, set_unit


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald("RateLimitBurst=10000").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    follower = subprocess.Popen(fleet.build_command("search", "failed", "--follow"), stdout=subprocess.PIPE)

    def send_until_printed(message):
        journald.send_entry(MESSAGE=message)
        if not any(message.encode() in line for line in follower.stdout):
            raise RuntimeError(f"the follower has exited without {message!r}")

    send_until_printed("the first row failed")
    for number in range(9000 if is_control else 11000):
        journald.send_entry(MESSAGE=f"row {number} loaded")
    send_until_printed("the last row failed")
    time.sleep(4)
    send_until_printed("one request failed")
    for _ in range(10):
        time.sleep(0.2)
        journald.send_entry(MESSAGE="heartbeat")
    journald.run_action("--sync")
    result = fleet.search_lines("failed")
    if result.exit_code != 0:
        raise RuntimeError(f"a search has a gap too: {result.describe()}")
    follower.send_signal(signal.SIGINT)
    summary = json.loads(follower.stdout.readlines()[-1])
    return (
        summary["status"] == "complete",
        "complete, like a search",
        f"{summary['status']}, exit code {follower.wait()}, notices {summary['notices']}",
    )


run_main(check_behaviour)
