"""1157. A node loses its state during an export, which then skips an old line of a log without timestamps that was
written just before the export.

The control waits 3 s between that write and the export.
"""

# varies: race
import shutil
import time

from recorded_cluster import (
    MILLISECOND,
    MINUTE,
    SECOND,
    Cluster,
    Result,
    format_event,
    get_past_second,
    run_main,
    set_modification_time,
)

LINE_COUNT = 60_000


def check_behaviour(is_control):
    start = get_past_second(30 * MINUTE)
    with Cluster(["shop-1"]) as cluster:
        cluster.append_lines(
            "shop-1", (format_event(start + index * MILLISECOND, "shop", "request done") for index in range(LINE_COUNT))
        )
        cluster.append_lines("shop-1", ["undated request"], "job.log")
        set_modification_time(cluster.get_log_path("shop-1", "job.log"), start + SECOND)
        cluster.start_agents()
        cluster.append_lines("shop-1", ["idle"], "job.log")
        time.sleep(3 * is_control)
        export = cluster.start_command("search", "request", "--since", "1h", "--limit", str(LINE_COUNT - 10))
        stdout = export.stdout.readline()
        cluster.stop_agent("shop-1")
        shutil.rmtree(f"{cluster.root}/state/shop-1")
        cluster.start_agents()
        result = Result(stdout + export.stdout.read(), export.wait())
    has_line = any(record["text"].startswith("undated") for record in result.select_records("line"))
    return (
        has_line or result.status != "complete",
        f"the export is {result.status}, {'with' if has_line else 'without'} the undated line",
    )


run_main(check_behaviour)
