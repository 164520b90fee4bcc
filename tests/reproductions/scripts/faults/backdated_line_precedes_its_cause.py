"""2341. A line without a timestamp in an idle log is dated up to 500 ms before it was written.

On one node, a request logs `accepted` with a timestamp, and 100 ms later `crashed` without one in another file. A query
lists the files right afterwards. `--since` the first event then lacks the second, and `crashed then accepted` matches.
In the control, the agent is paused so that it first lists the line after 700 ms.
"""

# seconds: 12
# varies: race

import time

from fault_cluster import Cluster, format_line, format_time, get_micros, run_reproduction

TRACE_COUNT = 4


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        cluster.append_lines("worker", [format_line(get_micros(), "started")])
        cluster.append_lines("worker", ["worker started\n"], "job.log")
        cluster.start_agents()
        cluster.wait_until_indexed()
        found_count = 0
        for number in range(TRACE_COUNT):
            time.sleep(1.6)
            # A run of ten digits would make the file count as dated.
            trace_id, start = "ab12" * 7 + f"cde{number}", get_micros()
            cluster.append_lines("worker", [format_line(start, "accepted", trace_id=trace_id)])
            time.sleep(0.1)
            if is_control:
                cluster.pause_agent("worker")
            cluster.append_lines("worker", [f"job crashed trace_id={trace_id}\n"], "job.log")
            if is_control:
                time.sleep(0.7)
                cluster.resume_agent("worker")
            summary = cluster.run_query("search", "crashed", "--since", format_time(start))[1][-1]
            found_count += summary["count"]["total"] == 1 or summary["status"] != "complete"
        true_order, false_order = (
            cluster.run_query("traces", pattern)[1][-1]["count"]
            for pattern in ("{accepted} then {crashed}", "{crashed} then {accepted}")
        )
        return (
            found_count == TRACE_COUNT and false_order["total"] == 0,
            f"{TRACE_COUNT} searches with the line, and no match of `crashed then accepted`",
            f"{found_count} searches with the line or a gap; true order: {true_order}; reversed: {false_order}",
        )


run_reproduction(reproduce)
