"""1687. While a live log is small, as after a rotation, each query reads all of it to check for edits.

The log has 13 MB, and gets a line before each count, which the index answers. The control's log does not grow.
"""

from trace_cluster import MILLISECOND, Cluster, format_event, format_trace_id, get_past_second, run_main

LINE_COUNT = 85_000
QUERY_COUNT = 3
MAX_READ_BYTES = 2_000_000


def check_behaviour(is_control):
    with Cluster(["shop"]) as cluster:
        start = get_past_second()

        def format_line(number):
            return format_event(start + number * MILLISECOND, "cart", "item added", trace_id=format_trace_id(number))

        cluster.append_lines("shop", map(format_line, range(LINE_COUNT)))
        cluster.start_agents()
        cluster.run_query("stats")
        byte_counts = []
        for number in range(LINE_COUNT, LINE_COUNT + QUERY_COUNT):
            if not is_control:
                cluster.append_lines("shop", [format_line(number)])
            byte_counts.append(cluster.run_query("stats")[1]["stats"]["log_bytes_read"])
    return max(byte_counts) <= MAX_READ_BYTES, f"the queries read {byte_counts} bytes of the log"


run_main(check_behaviour)
