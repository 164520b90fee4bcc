"""1713. Journald pauses for 4 s, as on a slow disk, while a service sends 200 messages. It then drops most of them. The
gap starts 1 s before it received them, which is 3 s after their own time. The control has no pause.
"""

# needs: root, journald
# varies: race

import signal
import time

from source_host import Journald, create_single_node, format_time, run_main, set_unit, write_file


def check_behaviour(is_control):
    set_unit("shop.service")
    write_file("/proc/sys/net/unix/max_dgram_qlen", "512")  # systemd's value, in this network namespace only
    journald = Journald("RateLimitIntervalSec=2s\nRateLimitBurst=5").start()
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    journald.process.send_signal(signal.SIGCONT if is_control else signal.SIGSTOP)
    time.sleep(0.1)
    start = time.time()
    for number in range(200):
        journald.send_entry(MESSAGE=f"order {number}")
    time.sleep(4)
    journald.process.send_signal(signal.SIGCONT)
    time.sleep(2.5)
    journald.send_entry(MESSAGE="resumed")
    messages = [entry["MESSAGE"] for entry in journald.list_entries()]
    if not any("Suppressed" in message for message in messages):
        raise RuntimeError("journald must report suppressed messages")
    result = fleet.search_lines("order", f"--since={format_time(start - 1)}", f"--until={format_time(start + 2)}")
    has_stored_lines = result.count == sum(message.startswith("order ") for message in messages)
    return (
        result.exit_code == 3 and (has_stored_lines or not is_control),
        "a gap in the window in which the 200 messages were logged",
        result.describe(),
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreadable"})
