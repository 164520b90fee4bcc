"""1617. `--from` takes the estimated time of a line without a timestamp as exact.

worker logs `job picked` without a timestamp, 1 s before api logs `cancel requested`, and writes to its file again 90 s
later. With --control, worker's lines have timestamps.
"""

import os

from trace_cluster import (
    SECOND,
    Cluster,
    describe_count,
    format_event,
    format_time,
    format_trace_id,
    get_past_second,
    is_flagged,
    run_main,
)


def check_behaviour(is_control):
    with Cluster(["api-1", "worker-1"]) as cluster:
        start, trace_id = get_past_second(), format_trace_id(0)
        cluster.append_lines("api-1", [format_event(start + SECOND, "api", "cancel requested", trace_id=trace_id)])
        entries = [(start, f"INFO job picked trace_id={trace_id}"), (start + 90 * SECOND, "INFO idle")]
        cluster.append_lines(
            "worker-1", [f"{format_time(line_time)} {text}" if is_control else text for line_time, text in entries]
        )
        os.utime(cluster.get_log_path("worker-1"), (start / SECOND + 90,) * 2)
        cluster.start_agents()
        path = cluster.save_result("saved.ndjson", "trace", trace_id)
        results = {
            (pattern, source): cluster.run_query("traces", pattern, "-n", "0", "--lookback", "10m", *flags)[1]
            for pattern in ["{picked} then {cancel}", "{cancel} then {picked}"]
            for source, flags in [("cluster", []), ("--from", ["--from", path])]
        }
    real, wrong = results["{picked} then {cancel}", "--from"], results["{cancel} then {picked}", "--from"]
    return (real["count"]["total"] == 1 or is_flagged(real)) and wrong["count"][
        "certain"
    ] == 0, "picked precedes cancel; " + "; ".join(
        f"{pattern} on {source}: {describe_count(summary)}" for (pattern, source), summary in results.items()
    )


run_main(check_behaviour)
