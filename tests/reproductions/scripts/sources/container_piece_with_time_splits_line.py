"""1717. Containerd cuts a line at 16 KiB. If the second piece happens to start with a timestamp, it becomes an event of
its own, although the first has the tag P, the full size and a time 20 µs earlier. The control moves the cut by one
byte.
"""

# needs: root

import time

from source_host import Container, create_single_node, run_main

PIECE_BYTES = 16 * 1024
TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736"


def check_behaviour(is_control):
    container, now = Container("shop", "import-0"), time.time()
    start = "2027-01-10 11:00:00 ERROR rejected rows: ".ljust(PIECE_BYTES - 1 + is_control, "x") + " "
    line = f"{start}2027-01-09T08:00:00Z,5,declined trace_id={TRACE_ID}"
    container.write_lines(line[:PIECE_BYTES], tag="P", seconds=now)
    container.write_lines(line[PIECE_BYTES:], seconds=now + 0.00002)
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log"]'])
    fleet.start_agent()
    result = fleet.search_lines(f"level:error trace_id:{TRACE_ID}")
    return result.count == 1 or result.exit_code == 3, "1 error of the trace, or a gap", result.describe()


run_main(check_behaviour)
