"""1714. Journald cuts a long line after a space, and strips that space. The agent joins both pieces without one, so
neither the word before the cut nor the word after it is found. The control moves the cut away from the space.
"""

# needs: root, journald

import time

from source_host import Journald, create_single_node, run_main

LINE_MAX = 48 * 1024


def check_behaviour(is_control):
    journald = Journald().start()
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    output = journald.open_output("payment")
    output.sendall(
        b"INFO ".ljust(LINE_MAX - len(" parcel1 ") - (100 if is_control else 0), b"x")
        + b" parcel1 parcel2 "
        + b"y" * 200
        + b"\n"
    )
    time.sleep(0.3)
    if [len(journald.list_entries(f"--grep={word}")) for word in ("parcel1", "parcel2")] != [1, 1]:
        raise RuntimeError("journalctl must find both words")
    results = {word: fleet.search_lines(word) for word in ("parcel1", "parcel2")}
    return (
        all(result.count == 1 for result in results.values()),
        "1 event for each word",
        "; ".join(f"{word}: {result.describe()}" for word, result in results.items()),
    )


run_main(check_behaviour)
