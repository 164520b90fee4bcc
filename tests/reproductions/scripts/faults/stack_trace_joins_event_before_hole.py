"""Bug 2607: the rest of a stack trace joins an unrelated event on the other side of a deleted rotation.

A rotation has cut a stack trace, and `app.log.1` with its header is deleted. The frames at the start of `app.log` then
continue the last event of `app.log.2`, which is 20 minutes older and of another trace. That event matches their words,
and the result is `complete` if its window ends before the hole.

The control deletes nothing.
"""

import os

from fault_cluster import Cluster, describe_summary, format_time, get_micros, run_reproduction, wait_until

MINUTE, EVENTS_PER_FILE = 60 * 10**6, 20


def reproduce(is_control):
    start = get_micros() - 4 * EVENTS_PER_FILE * MINUTE
    lines = [
        f"{format_time(start + index * MINUTE)} INFO [main] trace_id=ab{index:030x} charged\n"
        for index in range(3 * EVENTS_PER_FILE)
    ]
    cut_index = 2 * EVENTS_PER_FILE
    lines[cut_index - 1] = lines[cut_index - 1].replace("INFO", "ERROR") + "java.lang.IllegalStateException: closed\n"
    lines[cut_index] = "\tat com.acme.Refund.run(Refund.java:10)\n" + lines[cut_index]
    with Cluster(["payment"]) as cluster:
        directory = cluster.get_log_directory("payment")
        for file_index, name in enumerate(["app.log.2", "app.log.1", "app.log"]):
            end_index = (file_index + 1) * EVENTS_PER_FILE
            cluster.append_lines("payment", lines[end_index - EVENTS_PER_FILE : end_index], name)
            os.utime(f"{directory}/{name}", ns=((start + (end_index - 1) * MINUTE) * 1000,) * 2)
        cluster.start_agents()
        cluster.wait_until_indexed()
        if not is_control:
            os.remove(f"{directory}/app.log.1")
            wait_until(lambda: cluster.run_query("stats", "--since", "all")[0] == 3, "the agent reports the hole")
        window = ["--since", format_time(start), "--until", format_time(start + (EVENTS_PER_FILE - 1) * MINUTE + 1)]
        *events, summary = cluster.run_query("search", "Refund", *window)[1]
        traces = cluster.run_query("traces", "{Refund}", *window)[1][:-1]
    certain_ids = [trace["trace_id"] for trace in traces if trace["match"] == "certain"]
    return (
        not certain_ids and not (events and summary["status"] == "complete"),
        "no event of app.log.2 matches Refund",
        f"{describe_summary(summary)} events={[event['text'] for event in events]} certain_traces={certain_ids}",
    )


run_reproduction(reproduce)
