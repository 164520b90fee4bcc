"""1902. A late node omits a `panic:` that was on disk before the query, if its dated log grows afterwards.

With --control, the service does not restart, so the log does not grow.
"""

# stall timeout: default
# varies: race

import time

from fault_cluster import Cluster, describe_summary, format_time, get_micros, read_records, run_reproduction

PANIC = "panic: runtime error: index out of range\n\ngoroutine 1 [running]:\nmain.main()\n\t/app/main.go:12 +0x1d\n"


def reproduce(is_control):
    with Cluster(["coordinator", "late"]) as cluster:
        start = get_micros() - 70 * 10**6
        cluster.append_lines(
            "late", [f"{format_time(start + index * 10**6)} INFO request {index} served\n" for index in range(50)]
        )
        cluster.set_coordinators(["coordinator"])
        cluster.start_agents()
        cluster.wait_until_indexed()
        time.sleep(2)
        cluster.pause_agent("late")
        cluster.append_lines("late", [PANIC])
        time.sleep(1)
        query = cluster.start_query("search", "panic", "--stall-timeout", "30s")
        time.sleep(3)
        if not is_control:
            cluster.append_lines("late", [f"{format_time(get_micros())} INFO server starting\n"])
        time.sleep(1)
        cluster.resume_agent("late")
        summary = read_records(query)[-1]
        return (
            summary["returned"] == 1 or summary["status"] != "complete",
            "the panic, or a gap",
            describe_summary(summary),
        )


run_reproduction(reproduce)
