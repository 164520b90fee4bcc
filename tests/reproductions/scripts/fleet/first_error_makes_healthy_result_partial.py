"""1686. A healthy node is `partial`, with exit code 3, because a timeline's first error is undecided.

The query does not ask for the first error, and every line is searched and returned. --control leaves out the second
error.
"""

# seconds: 15

import json
import time
from pathlib import Path

from local_fleet import IS_CONTROL, run_query, run_reproduction, start_fleet

EVENTS = [
    ("portal", "info", "request opened"),
    ("booking", "info", "booking opened"),
    ("booking", "error", "seat map lookup refused"),
    ("booking", "info", "booking closed"),
    ("portal", "info", "calling ledger"),
    ("ledger", "info" if IS_CONTROL else "error", "ledger entry rejected"),
    ("portal", "info", "request closed"),
]


def reproduce(root: Path) -> tuple[bool, str]:
    start = int(time.time()) - 600
    for index, (service, level, message) in enumerate(EVENTS):
        path = root / "logs" / f"{service}-1" / f"{service}.log"
        path.parent.mkdir(parents=True, exist_ok=True)
        timestamp = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(start + index))
        with path.open("a") as log:
            print(
                json.dumps(
                    {"time": timestamp, "level": level, "msg": message, "trace_id": "4bf92f3577b34da6a3ce929d0e0e4736"}
                ),
                file=log,
            )
    with start_fleet(root):
        trace, summary = run_query(root, "traces", '{"request opened"}', "--stall-timeout=20s")
    assert len(trace["events"]) == len(EVENTS), trace
    return summary[
        "status"
    ] == "complete", f"all {len(EVENTS)} lines are returned, and the status is {summary['status']}"


run_reproduction(reproduce)
