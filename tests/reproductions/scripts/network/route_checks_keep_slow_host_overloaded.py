"""1818. After short pauses of a slow host in an otherwise calm fleet, route checks keep it overloaded.

In a fleet of 200, one host takes 15 ms for each read from a socket. Two queries start each second, each on another
coordinator. The host pauses for 450 ms in every 1.5 s of the first 20 s. The control has no pause. A machine that
delays other pings by 80 ms can hide the bug.
"""

# needs: root, tun
# seconds: 110
# stall timeout: default
# varies: race

import os
import threading
import time

from network_fleet import README_QUERY, Fleet, list_failed_nodes, read_records, run_reproduction


def reproduce(is_control):
    names = [f"worker-{index}" for index in range(199)] + ["payment-0"]
    with Fleet(names, is_loopback=True) as fleet:
        for name in names:
            fleet.log_event(name, "retrying", 1)
        for index in range(0, len(names), 20):
            fleet.start_agents(names[index : index + 20])
        # A late ping of the start counts for a minute.
        time.sleep(62)
        fleet.set_receive_delay("payment-0", 0.015)
        processes, descriptor_counts = [], []
        for index in range(60):
            if index % 3 == 0 and index < 40 and not is_control:
                fleet.pause_agent("payment-0")
                threading.Timer(0.45, fleet.resume_agent, ["payment-0"]).start()
            processes.append(
                fleet.start_query("traces", README_QUERY, "--since", "1h", "--coordinator", names[index * 3 % 176])
            )
            time.sleep(0.5)
            descriptor_counts.append(len(os.listdir(f"/proc/{fleet.agents['payment-0'].pid}/fd")))
        failures = ["payment-0" in list_failed_nodes(read_records(process)[-1]) for process in processes]
        return (
            sum(failures) < 3,
            "payment-0 is covered, since it never pauses for 700 ms",
            (
                f"payment-0 is named in {sum(failures)} of 60 results, and in {sum(failures[40:])} of the 20 "
                f"after its last pause; "
                f"its open descriptors went from {descriptor_counts[0]} to {max(descriptor_counts)}"
            ),
        )


run_reproduction(reproduce)
