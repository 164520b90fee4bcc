"""1740. PostgreSQL's `IST` (Israel) and `CST` (China) are read as India's and America's, although the agent sees the
lines arrive.

The host's zone is UTC. The control leaves the abbreviation out, so that the same times have an `ambiguous` gap.
"""

import time

from log_cluster import Cluster, add_seconds, format_milliseconds, get_start_time, run_script

ERROR_COUNT = 5
ZONES = {"israel": ("IST", 2), "china": ("CST", 8)}


def check_behavior(is_control):
    observations, is_right = [], True
    with Cluster({f"{name}/postgresql.log": [] for name in ZONES}) as cluster:
        for number in range(ERROR_COUNT):
            for name, (abbreviation, hours) in ZONES.items():
                local_time = format_milliseconds(
                    add_seconds(get_start_time(0), hours * 3600), " ", "" if is_control else f" {abbreviation}"
                )
                cluster.append_lines(
                    f"{name}/postgresql.log", [f"{local_time} [{15372 + number}] ERROR:  division by zero"]
                )
            time.sleep(1.2)
        for name in ZONES:
            result = cluster.run_query("search", f"node:{name} level:error", "--since", "15m", "--until", "now")
            is_right &= result.count == ERROR_COUNT or not result.is_complete
            observations.append(f"{name}: {result}")
    return (
        is_right,
        (
            f"the errors of the last 15 minutes: {', '.join(observations)}; expected {ERROR_COUNT} each, or an "
            f"`ambiguous` gap"
        ),
    )


if __name__ == "__main__":
    run_script(check_behavior, allowed_control_marks={"partial", "inexact", "ambiguous"})
