"""1705. Four services write 30,000 lines with stack traces to the journal at the same time, in about 5 s, while the
agent is paused. The follower must then print them within 20 s. The control writes the same lines, but each stack trace
in one piece.
"""

# needs: root, journald
# seconds: 90
# varies: latency

import json
import random
import signal
import subprocess
import time

from source_host import Journald, create_single_node, get_root, run_main

ENTRY_COUNT = 30_000
TIMEOUT = 20


def generate_events(generator, service_index):
    for number in range(ENTRY_COUNT):
        if generator.random() < 0.7:
            yield [f"INFO order {service_index}x{number} accepted\n"]
        else:
            frames = [f"\tat shop.Pay.run(Pay.java:{line})\n" for line in range(generator.randint(5, 30))]
            yield [
                f"ERROR charge {service_index}x{number} failed\n",
                "java.lang.IllegalStateException: declined\n",
                *frames,
            ]


def count_printed_entries(path):
    with open(path) as file:
        records = [json.loads(line) for line in file if line.endswith("\n")]
    return sum(record["text"].count("\n") + 1 for record in records if record["type"] == "line")


def check_behaviour(is_control):
    journald = Journald().start()
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    path = f"{get_root()}/follow.ndjson"
    subprocess.Popen(
        fleet.build_command("search", "_TRANSPORT:stdout", "--follow", "--since=1h"), stdout=open(path, "w")
    )
    time.sleep(1)
    generator, written_count = random.Random(1), 0
    services = [(journald.open_output(f"service{index}"), generate_events(generator, index), []) for index in range(4)]
    fleet.agents["node"].send_signal(signal.SIGSTOP)
    while written_count < ENTRY_COUNT:
        output, events, pending = generator.choice(services)
        pending.extend([] if pending else next(events))
        for _ in range(len(pending) if is_control else 1):
            output.sendall(pending.pop(0).encode())
            written_count += 1
            time.sleep(0.0001)
    time.sleep(0.5)
    journald.run_action("--sync")
    fleet.agents["node"].send_signal(signal.SIGCONT)
    start = time.monotonic()
    while (printed_count := count_printed_entries(path)) < written_count and time.monotonic() < start + TIMEOUT:
        time.sleep(1)
    duration, start = time.monotonic() - start, time.monotonic()
    result = fleet.run_query("search", "_TRANSPORT:stdout", "--since=1h", "--limit=1000")
    return (
        printed_count >= written_count,
        f"the follower prints {written_count} entries within {TIMEOUT} s",
        (
            f"it printed {printed_count} in {duration:.0f} s; a search took {time.monotonic() - start:.2f} s for "
            f"{len(result.lines)} events"
        ),
    )


run_main(check_behaviour)
