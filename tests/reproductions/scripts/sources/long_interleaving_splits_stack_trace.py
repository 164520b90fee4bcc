"""1715. Two services write stack traces line by line, so that one of them is always unfinished. After each 16 MiB of
entries, the open stack traces are cut, although one entry lies between their lines. The control writes each stack trace
in one piece.
"""

# needs: root, journald
# seconds: 10
# varies: race

import time

from source_host import Journald, create_single_node, run_main

TRACE_COUNT = 1000


def check_behaviour(is_control):
    journald = Journald().start()
    outputs = [journald.open_output(name) for name in ("payment", "checkout")]
    stack_trace = [
        "ERROR charge failed\n",
        "java.lang.IllegalStateException: declined\n",
        *["\tat shop.Pay.run(Pay.java:7)\n"] * 16,
        "Caused by: java.net.SocketTimeoutException: read\n",
        "\tat shop.Client.read(Client.java:9)\n",
    ]
    lines = ["".join(stack_trace)] * TRACE_COUNT if is_control else stack_trace * TRACE_COUNT
    delay = 0 if is_control else len(stack_trace) // 2
    for index in range(len(lines) + delay):
        for output, line_index in zip(outputs, (index, index - delay), strict=False):
            if 0 <= line_index < len(lines):
                output.sendall(lines[line_index].encode())
                time.sleep(0.0001)
    time.sleep(0.5)
    journald.run_action("--sync")
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    whole, events = (
        fleet.run_query("search", text, "--since=1h", "--limit=0")
        for text in ("charge SocketTimeoutException", "_TRANSPORT:stdout")
    )
    return (
        whole.count == events.count == 2 * TRACE_COUNT,
        f"{2 * TRACE_COUNT} events, all with their cause",
        f"{events.count} events; with their cause: {whole.describe()}",
    )


run_main(check_behaviour)
