"""1702. A regex without a field does not see a journal message that has a color code, a CR or a byte that is not UTF-8.
The control writes the same messages without those bytes."""

# needs: root, journald

import time

from source_host import Journald, create_single_node, run_main


def check_behaviour(is_control):
    journald = Journald().start()
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    starts = [b"ERROR"] * 3 if is_control else [b"\x1b[31mERROR\x1b[0m", b"ERROR caf\xe9", b"ERROR 50%\r100%"]
    output = journald.open_output("payment")
    for start in starts:
        output.sendall(start + b" timeout after 30s\n")
    time.sleep(0.3)
    journald.run_action("--sync")
    if fleet.search_lines('"timeout after"').count != 3:
        raise RuntimeError("the phrase must find all 3 entries")
    result = fleet.search_lines(r'~"timeout after \d+s"')
    negation = fleet.search_lines(r'service:payment not ~"timeout after \d+s"')
    is_correct = (result.count, negation.count) == (3, 0)
    return (
        is_correct,
        "the regex finds 3 entries, and its negation 0",
        f"regex: {result.describe()}; negation: count {negation.count}",
    )


run_main(check_behaviour)
