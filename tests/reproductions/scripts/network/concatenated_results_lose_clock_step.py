"""2367. `--from` forgets the saved steps of a node's own clock if the file has results of two coordinators.

Payment retries twice within 1 s, and its clock is set forward by 3 s in between. The matches are saved twice into one
file, through two coordinators, as a client picks any. With --control, both results are from one coordinator.
"""

# needs: root, tun
# seconds: 25
# stall timeout: default
# varies: race

import json
import subprocess
import time

from network_fleet import BINARY, Fleet, describe_summary, run_reproduction

TRACE_COUNT = 20
PATTERN = "{retrying} times 2 within 2s"


def reproduce(is_control):
    with Fleet(["gateway-0", "gateway-1", "payment-0"]) as fleet:
        fleet.step_clock("payment-0", -3 * 10**6)
        fleet.start_agents()
        time.sleep(5)
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number)
        time.sleep(0.5)
        fleet.step_clock("payment-0", 3 * 10**6)
        for number in range(TRACE_COUNT):
            fleet.log_event("payment-0", "retrying", number)
        time.sleep(8)
        path = f"{fleet.root}/saved.ndjson"
        for coordinator in ["gateway-0", "gateway-0" if is_control else "gateway-1"]:
            arguments = ["traces", PATTERN, "--coordinator", coordinator, "--stall-timeout", "10s"]
            output = fleet.start_query(*arguments).communicate(timeout=100)[0]
            live = json.loads(output.splitlines()[-1])
            if live["count"]["total"] != TRACE_COUNT:
                raise RuntimeError(f"{coordinator} did not find the matches: {describe_summary(live)}")
            with open(path, "ab") as file:
                file.write(output)
        result = subprocess.run([BINARY, "traces", PATTERN, "--from", path, "-o", "ndjson"], capture_output=True)
        saved = json.loads(result.stdout.splitlines()[-1])
        return (
            saved["count"]["total"] == TRACE_COUNT or not saved["count"]["exact"],
            f"the {TRACE_COUNT} matches of each saved result, or an inexact count",
            describe_summary(saved),
        )


run_reproduction(reproduce)
