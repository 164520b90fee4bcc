"""Bug 2607: the halves of two different lines join across a deleted rotation, into a line that was never written.

Each rotation has cut a JSON line, as `copytruncate` does with a buffered writer. After `app.log.1` is deleted, the
first half of line 19 and the second half of line 39 form valid JSON. A search returns "payment 19 ... declined",
although only payment 39 was declined, and is `complete` if its window ends before the hole.

The control deletes nothing.
"""

import os

from fault_cluster import Cluster, describe_summary, format_line, format_time, get_micros, run_reproduction, wait_until

MINUTE, CUT_OFFSET = 60 * 10**6, 92


def reproduce(is_control):
    start = get_micros() - 120 * MINUTE
    lines = [
        format_line(
            start + index * MINUTE, f"payment {index} of this day was {'declined' if index == 39 else 'accepted'}"
        )
        for index in range(60)
    ]
    files = [
        ("app.log.2", 19, [*lines[:19], lines[19][:CUT_OFFSET]]),
        ("app.log.1", 39, [lines[19][CUT_OFFSET:], *lines[20:39], lines[39][:CUT_OFFSET]]),
        ("app.log", 59, [lines[39][CUT_OFFSET:], *lines[40:]]),
    ]
    with Cluster(["payment"]) as cluster:
        directory = cluster.get_log_directory("payment")
        for name, last_index, content in files:
            cluster.append_lines("payment", content, name)
            os.utime(f"{directory}/{name}", ns=((start + last_index * MINUTE) * 1000,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if not is_control:
            os.remove(f"{directory}/app.log.1")
            wait_until(lambda: cluster.run_query("stats", "--since", "all")[0] == 3, "the agent reports the hole")
        window = ["--since", format_time(start), "--until", format_time(start + 19 * MINUTE + 1)]
        *events, summary = cluster.run_query("search", "declined", *window)[1]
    texts = [event["text"] for event in events]
    return not texts, "no line", f"{describe_summary(summary)} lines={texts}"


run_reproduction(reproduce)
