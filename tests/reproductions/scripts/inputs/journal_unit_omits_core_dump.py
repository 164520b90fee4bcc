"""1769. `unit:NAME` omits the report of that unit's core dump, which `journalctl --unit NAME` shows.

In the control the fatal entry is systemd's own, with `UNIT`.
"""

# needs: root, journald

import subprocess

from input_cluster import Cluster, run_check

CORE_DUMP_MESSAGE_ID = "fc2e22bc6ee647b6b90729ab34a250b1"


def check_behaviour(is_control):
    if is_control:
        crash = (
            "init.scope",
            {
                "MESSAGE": "payment.service: Failed to start.",
                "PRIORITY": 2,
                "SYSLOG_IDENTIFIER": "systemd",
                "UNIT": "payment.service",
            },
        )
    else:
        crash = (
            "system.slice/systemd-coredump@0-812-0.service",
            {
                "MESSAGE": "Process 811 (payment) of user 0 dumped core.",
                "PRIORITY": 2,
                "SYSLOG_IDENTIFIER": "systemd-coredump",
                "MESSAGE_ID": CORE_DUMP_MESSAGE_ID,
                "COREDUMP_UNIT": "payment.service",
            },
        )
    with Cluster() as cluster:
        cluster.write_journal(
            [
                (
                    "system.slice/payment.service",
                    {"MESSAGE": "listening", "PRIORITY": 6, "SYSLOG_IDENTIFIER": "payment"},
                ),
                crash,
            ]
        )
        if not is_control:
            command = [
                "journalctl",
                "--directory",
                cluster.log_directory / "journal",
                "--unit",
                "payment.service",
                "--output",
                "cat",
            ]
            assert b"dumped core" in subprocess.run(command, capture_output=True).stdout, (
                "journalctl --unit does not show the core dump"
            )
        cluster.start_agents()
        _, summary = cluster.run_query("search", "unit:payment.service level>=error")
    count, notices = summary["count"]["total"], summary["notices"]
    return count == 1, "1 event", f"{count} events, {summary['status']}, notices {notices}"


run_check(check_behaviour)
