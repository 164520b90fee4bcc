"""1701. `payment` logs 5 lines and a retry by the native protocol, and afterwards `checkout` writes its failure to
stdout. journald reads both sockets in turn, so the failure comes first in the file, although the entries' times have
the true order. The control waits 20 ms before the failure.
"""

# needs: root, journald
# varies: race

import socket
import time
import uuid

from source_host import Journald, create_single_node, run_main, write_file

TRACE_COUNT = 50


def check_behaviour(is_control):
    write_file("/proc/sys/net/unix/max_dgram_qlen", "512")  # systemd's value, in this network namespace only
    journald = Journald().start()
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    checkout, payment = journald.open_output("checkout"), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    payment.connect(f"{journald.socket_directory}/socket")
    time.sleep(0.2)
    for _ in range(TRACE_COUNT):
        trace_id = uuid.uuid4().hex
        for message in [f"item {number}" for number in range(5)] + [f"retry trace_id={trace_id}"]:
            payment.send(f"MESSAGE={message}\nSYSLOG_IDENTIFIER=payment\n".encode())
        time.sleep(0.02) if is_control else None
        checkout.sendall(f"ERROR failed trace_id={trace_id}\n".encode())
        time.sleep(0.05)
    journald.run_action("--sync")
    retries, failures = (
        {line["trace_id"]: line for line in fleet.search_lines(word).lines} for word in ("retry", "failed")
    )
    if sum(retries[key]["time"] < failures[key]["time"] for key in retries) != TRACE_COUNT:
        raise RuntimeError("the time of each retry must precede that of its failure")
    steps = ["{service:payment retry}", "{service:checkout failed}"]
    true_order, reverse_order = (
        fleet.run_query("traces", " then ".join(order), "--since=1h") for order in (steps, steps[::-1])
    )
    false_count = reverse_order.summary["count"]["certain"]
    is_correct = (true_order.count == TRACE_COUNT or true_order.exit_code == 3) and false_count == 0
    return (
        is_correct,
        f"{TRACE_COUNT} matches of `retry then failed`, and no certain one of `failed then retry`",
        f"`retry then failed`: {true_order.describe()}; `failed then retry`: {false_count} certain",
    )


run_main(check_behaviour)
