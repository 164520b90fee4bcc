"""2660. A saved `search` without an end has no clock for the newest lines of a fast coordinator (the rest of 2564).

The coordinator's clock is 60 s ahead. `first` on it precedes `second` on another node by 2 s. The cluster finds that
order, and in the file the reverse order is `certain`. In the control, the search has an `--until` after all lines.
"""

# needs: faketime

import time

from clock_support import start_agents_with_offset
from connector_cluster import Cluster, format_event, format_time, format_trace_id, run_check, wait_until

OFFSET_SECONDS = 60
PATTERNS = ["{first} then {second}", "{second} then {first}"]


def count_matches(cluster, *options):
    return [cluster.run_query("traces", pattern, *options)[1]["count"] for pattern in PATTERNS]


def has_true_order(counts):
    return counts[0]["total"] == 1 and counts[1]["certain"] == 0


def check_behaviour(is_control):
    with Cluster(["hub", "web-1", "web-2"]) as cluster:
        for node in cluster.node_names:
            cluster.append_log(node, format_event(time.time() - 9000, "started"))
        start_agents_with_offset(cluster, "hub", OFFSET_SECONDS)
        options = ["--coordinator", "hub"]

        def are_clocks_measured():
            result = cluster.run_command("search", "*", *options)
            return result.returncode == 0 and b"ahead" in result.stderr

        assert wait_until(are_clocks_measured, 30), "the clocks are not measured"
        start, trace_id = time.time() - 3, format_trace_id(0)
        cluster.append_log("hub", format_event(start + OFFSET_SECONDS, "first", trace_id=trace_id))
        cluster.append_log("web-1", format_event(start + 2, "second", trace_id=trace_id))
        options += ["--until", format_time(start + 2 * OFFSET_SECONDS)] if is_control else []
        assert wait_until(lambda: has_true_order(count_matches(cluster, *options)), 10), count_matches(
            cluster, *options
        )
        path = f"{cluster.root}/saved.ndjson"
        with open(path, "wb") as file:
            file.write(cluster.run_command("search", "*", "--limit", "all", "-o", "ndjson", *options).stdout)
        counts = count_matches(cluster, "--from", path)
        return has_true_order(counts), f"in the file, the true order has {counts[0]}, and the reverse order {counts[1]}"


run_check(check_behaviour, allowed_control_marks=["possible", "not_whole"])
