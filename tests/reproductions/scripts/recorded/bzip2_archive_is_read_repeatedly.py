"""1432. One search of an agent without an index reads a bzip2 archive many times.

A count takes three passes, and the returned lines should add at most two. The control only counts.
"""

# seconds: 20
# varies: race
import bz2
import re
from pathlib import Path

from recorded_cluster import HOUR, MILLISECOND, Cluster, format_event, format_trace_id, get_past_second, run_main

LINE_COUNT, MAX_PASS_COUNT = 200_000, 5.5


def read_input_bytes(process):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1])


def check_behaviour(is_control):
    start = get_past_second(5 * HOUR)
    lines = [
        format_event(start + index * 10 * MILLISECOND, "shop", "order placed", trace_id=format_trace_id(index))
        for index in range(LINE_COUNT)
    ]
    with Cluster(["shop-1"], {"shop-1": '[{ paths = ["LOGS/*.log"] }]\nindex.enabled = false'}) as cluster:
        archive_size = Path(cluster.get_log_path("shop-1", "app.log.1.bz2")).write_bytes(
            bz2.compress("\n".join([*lines, ""]).encode())
        )
        cluster.append_lines("shop-1", [])
        cluster.start_agents()
        bytes_before = read_input_bytes(cluster.agents["shop-1"])
        result = cluster.run_query(
            "search", "placed", "--since", "all", "--limit", "0" if is_control else "10000", "--timeout", "180s"
        )
        pass_count = (read_input_bytes(cluster.agents["shop-1"]) - bytes_before) / archive_size
    assert result.count["total"] == LINE_COUNT, result.describe_count()
    return pass_count <= MAX_PASS_COUNT, f"the search read {pass_count:.1f} times the archive's {archive_size} bytes"


run_main(check_behaviour)
