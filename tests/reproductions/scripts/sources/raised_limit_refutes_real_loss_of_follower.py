"""2797. A follower drops the gap of messages that journald did drop, if the limit is raised and the agent restarts.

Both happen within the limit's interval. In the control, journald and the agent restart with the same limit.
"""

# needs: root, journald
# seconds: 15
import json
import signal
import subprocess
import time

from source_host import Journald, create_single_node, run_main, set_unit

MESSAGE_COUNT = 1000


def check_behaviour(is_control):
    set_unit("shop.service")
    journald = Journald("RateLimitBurst=100").start()
    fleet = create_single_node(['paths = ["/var/log/journal/*/*.journal"]'])
    fleet.start_agent()
    follower = subprocess.Popen(
        fleet.build_command("search", "failed", "--follow"), stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )

    def send_until_printed(message):
        journald.send_entry(MESSAGE=message)
        if not any(message.encode() in line for line in follower.stdout):
            raise RuntimeError(f"the follower has exited without {message!r}")

    send_until_printed("the first request failed")
    time.sleep(2)
    for number in range(MESSAGE_COUNT):
        journald.send_entry(MESSAGE=f"row {number} loaded")
    journald.send_entry(MESSAGE="the import failed")
    if not any(b"rate limit" in line for line in follower.stderr):
        raise RuntimeError("the follower has exited without a notice of the rate limit")
    journald.stop()
    journald = Journald(f"RateLimitBurst={100 if is_control else 100_000}").start()
    fleet.stop_agent()
    fleet.start_agent()
    send_until_printed("the last request failed")
    time.sleep(3)
    if any(entry["MESSAGE"] == "the import failed" for entry in journald.list_entries()):
        raise RuntimeError("journald has not dropped the message")
    follower.send_signal(signal.SIGINT)
    summary = json.loads(follower.stdout.readlines()[-1])
    return summary["status"] == "partial", "partial", f"{summary['status']}, exit code {follower.wait()}"


run_main(check_behaviour, allowed_control_marks={"partial", "unreadable", "inexact"})
