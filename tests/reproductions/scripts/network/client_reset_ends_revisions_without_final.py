"""1817. After its first revision, a client whose connections are reset for 1 s exits with 1, without a retry and
without a final summary.

One node is paused for 4 s, so the first revision has it `pending`. The control drops the client's packets for that
second.
"""

# needs: root, tun
# stall timeout: default
# varies: race

import json
import threading
import time

from network_fleet import DROP, FORWARD, README_QUERY, RESET, Fleet, is_exact, run_reproduction


def reproduce(is_control):
    with Fleet(["gateway-0", "gateway-1", "checkout-0", "payment-0", "stock-0"]) as fleet:
        for name, message, level in [("payment-0", "retrying", "warn")] * 2 + [("checkout-0", "failed", "error")]:
            fleet.log_event(name, message, 1, level=level)
        fleet.start_agents()
        fleet.set_coordinators(["gateway-0", "gateway-1"])
        fleet.pause_agent("stock-0")
        threading.Timer(4, fleet.resume_agent, ["stock-0"]).start()
        process = fleet.start_query("traces", README_QUERY, "--since", "1h", "--stall-timeout", "30s", "--revisions")
        summaries = (record for record in map(json.loads, process.stdout) if record["type"] == "summary")
        first = next(summaries)
        fleet.set_links(["client"], fleet.node_names, action=DROP if is_control else RESET)
        time.sleep(1)
        fleet.set_links(["client"], fleet.node_names, action=FORWARD)
        *_, last = first, *summaries
        exit_code, stderr = process.wait(), process.stderr.read().decode().strip()
        time.sleep(3)
        is_correct = last["final"] and (not is_control or (is_exact(last) and last["count"]["total"] == 1))
        return (
            is_correct,
            "a final summary",
            (
                f"exit code {exit_code} after revision {last['revision']}, whose summary has final={last['final']} "
                f"and status={last['status']}; stderr: {stderr}"
            ),
        )


run_reproduction(reproduce)
