"""2567. A split logfmt record without a timestamp joins the exception before it, and loses its level.

The runtime splits it within a quoted value, before its `level`. With --control, the same record is not split.
"""

from trace_cluster import MILLISECOND, Cluster, describe_count, format_time, get_past_second, is_flagged, run_main

PIECE_LENGTH = 16_384


def check_behaviour(is_control):
    with Cluster(["node-1"]) as cluster:
        start = get_past_second()
        record = f'msg="slow request" body="{"x y " * 5_000}" level=warn'
        pieces = [f"F {record}"] if is_control else [f"P {record[:PIECE_LENGTH]}", f"F {record[PIECE_LENGTH:]}"]
        lines = [f"{format_time(start)} stderr F java.lang.IllegalStateException: pool is closed"]
        lines += [f"{format_time(start + 500 * MILLISECOND)} stderr {piece}" for piece in pieces]
        cluster.append_lines("node-1", lines)
        cluster.start_agents()
        summary = cluster.run_query("stats", "level:warn")[1]
    return summary["count"]["total"] == 1 or is_flagged(summary), f"`level:warn` finds {describe_count(summary)} of 1"


run_main(check_behaviour)
