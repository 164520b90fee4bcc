"""1390. A rotation cuts the line `invalidated the cache`, which has no timestamp, and its second part matches
`validated`.

This is assumption A5. In the control, the rotation precedes that line.
"""

from pathlib import Path

from recorded_cluster import MINUTE, SECOND, Cluster, get_past_second, is_acceptable, run_main, set_modification_time


def check_behaviour(is_control):
    text = "checking disks\ninvalidated the cache\n"
    cut_offset = text.index("invalidated" if is_control else "validated")
    with Cluster(["batch-1"]) as cluster:
        for name, part, age in (("app.log.1", text[:cut_offset], 61 * SECOND), ("app.log", text[cut_offset:], MINUTE)):
            path = Path(cluster.get_log_path("batch-1", name))
            path.write_text(part)
            set_modification_time(path, get_past_second(age))
        cluster.start_agents()
        result = cluster.run_query("search", "validated", "--since", "all")
    return is_acceptable(
        result, result.count["total"] == 0, is_control
    ), f"no line has the word `validated`; the search gives {result.describe_count()}"


run_main(check_behaviour)
