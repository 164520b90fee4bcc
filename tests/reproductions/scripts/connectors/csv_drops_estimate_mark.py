"""1563. CSV shows an estimated `--distinct` count like an exact one.

The control has 5,000 distinct values instead of 60,000.
"""

import csv
import io
import time

from connector_cluster import Cluster, format_event, run_check


def has_estimate_mark(fields):
    """Whether a column or header of `fields` says `exact` is false, or that a value is estimated."""
    values = {name.lower(): value.lower() for name, value in fields.items()}
    return any(
        ("exact" in name and value == "false") or ("estimate" in name and value not in ("", "false"))
        for name, value in values.items()
    )


def check_behaviour(is_control):
    user_count = 5_000 if is_control else 60_000
    with Cluster(["a"]) as cluster:
        now = time.time()
        cluster.append_log(
            "a",
            "".join(format_event(now - 100 + index / 1000, "served", user=f"u{index}") for index in range(user_count)),
        )
        cluster.start_agents()
        cluster.start_server()
        _, content, headers = cluster.send_request("/api/v1/stats", {"distinct": "user", "output": "csv"})
        (row,) = csv.DictReader(io.StringIO(content.decode()))
        is_exact = row["distinct"] == str(user_count)
        if is_control:
            is_correct = (
                is_exact
                and row["partial"] == "false"
                and headers["Insitu-Status"] == "complete"
                and not has_estimate_mark(row)
                and not has_estimate_mark(headers)
            )
        else:
            is_correct = (
                is_exact
                or has_estimate_mark(row)
                or has_estimate_mark(headers)
                or not row["distinct"].isdigit()
                or row["partial"] != "false"
                or headers["Insitu-Status"] != "complete"
            )
        return is_correct, f"{user_count} users; the row is {row}, Insitu-Status {headers['Insitu-Status']}"


run_check(check_behaviour)
