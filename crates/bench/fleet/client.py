"""Runs `insitu-bench load` with the plan's users and sick nodes. Other options go to that command."""

import argparse
import os
from pathlib import Path

from plan import SCAN_USER, USER_COUNT, Plan
from server import format_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--fleet", type=Path, required=True, help="the output of plan.py")
    parser.add_argument("--since", type=int, required=True, help="as for server.py")
    parser.add_argument("--start-at", type=int, help="as for server.py")
    parser.add_argument("--incident", action="store_true", help="with the scans and the sick nodes")
    arguments, options = parser.parse_known_args()
    plan = Plan.load(arguments.fleet)
    users = arguments.fleet / "cluster/users"
    options += [*plan.list_fleet_options(), "--live", f"--since={format_time(arguments.since)}"]
    options += [f"--config={users}/user-{number}/client.toml" for number in range(USER_COUNT)]
    if arguments.start_at:
        options.append(f"--start-at={format_time(arguments.start_at)}")
    if arguments.incident:
        options += [f"--faulty={node}" for node in plan.list_faulty_nodes()]
        options += [f"--slow={node}" for node in plan.list_slow_nodes()]
        options.append(f"--scan-config={users}/{SCAN_USER}/client.toml")
    os.execvp("insitu-bench", ["insitu-bench", "load", *options])


if __name__ == "__main__":
    main()
