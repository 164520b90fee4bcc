"""1783. With `--fields`, the CSV column `time` has each logger's own text, so an export of several services cannot be
sorted or plotted.

The control has no `--fields`.
"""

import csv
from datetime import datetime

from input_cluster import Cluster, format_record, run_check

EXPECTED_SECONDS = [1793354403, 1793354402, 1793354401]


def parse_seconds(cell):
    """Returns the epoch seconds of `cell`, or None unless it is ISO 8601 with a zone."""
    try:
        value = datetime.fromisoformat(cell)
    except ValueError:
        return None
    return int(value.timestamp()) if value.tzinfo else None


def check_behaviour(is_control):
    with Cluster(zone="Europe/Berlin") as cluster:
        cluster.write_log("api.log", format_record(level=50, time=1793354401000, msg="request failed"))
        cluster.write_log("billing.log", "2026-10-30 11:00:02,000 ERROR invoice failed\n")
        cluster.write_log(
            "access.log", '192.0.2.7 - - [30/Oct/2026:10:00:03 +0000] "GET /failed HTTP/1.1" 500 12 "-" "curl/8.5.0"\n'
        )
        cluster.start_agents()
        result = cluster.run_command(
            "search",
            "failed",
            "--since",
            "all",
            "--output",
            "csv",
            *([] if is_control else ["--fields", "time,service,level"]),
        )
    cells = [row["time"] for row in csv.DictReader(result.stdout.decode("utf-8-sig").splitlines())]
    return [parse_seconds(cell) for cell in cells] == EXPECTED_SECONDS, "three times in ISO 8601 with a zone", cells


run_check(check_behaviour)
