"""2791. A text line that lists three names with commas, one of them a time's, is dropped as a table's header row.

So is each later line that shares two of those names. The control lists `day` in place of `date`. With --dated, the
records have timestamps, and the first line is printed before the logger starts.
"""

import sys

from log_cluster import Cluster, format_milliseconds, get_start_time, run_script


def check_behavior(is_control):
    names = f"name, {'day' if is_control else 'date'}, amount"
    if "--dated" in sys.argv:
        record = f"{format_milliseconds(get_start_time())} INFO import started"
        lines, query = [f"Using columns {names}", record, f"Cannot find columns {names}"], "amount"
    else:
        lines = [f"ERROR missing required fields {names}", "INFO retrying", f"ERROR invalid values in {names}"]
        query = "level:error"
    with Cluster({"shop/importer.log": lines}) as cluster:
        result = cluster.run_query("search", query)
    return result.count == 2, f"`{query}` finds {result}, expected 2"


if __name__ == "__main__":
    run_script(check_behavior)
