"""2505. `--from` calls a killed follower's output `complete` if the next follower's lines share timestamps.

Two followers append to one file. The first is killed after 5 lines, 7 lines are logged, and the second prints 10. The
lines of one write have the same timestamp, as in syslog. In the control, each line has its own.
"""

import json
import pathlib
import signal
import subprocess
import time

from single_node import BINARY, Cluster, append_lines, create_lines, format_time, run_check, write_log


def check(root, is_control):
    path, saved_path = f"{root}/logs/app.log", pathlib.Path(f"{root}/saved.ndjson")
    write_log(path, create_lines(time.time() - 8000, 3))
    cluster = Cluster(root, "agent", [path]).start_agent()

    def append_errors(line_count):
        append_lines(path, create_lines(time.time(), line_count, "payment failed", 0.002 * is_control))
        time.sleep(0.1)

    def save_follower(line_count, total_count, signal_number):
        command = [BINARY, "search", "failed", "--follow", "--since", format_time(time.time()), "-o", "ndjson"]
        with saved_path.open("ab") as file:
            follower = subprocess.Popen([*command, "--config", f"{cluster.directory}/cluster/client.toml"], stdout=file)
        try:
            time.sleep(1.5)
            append_errors(line_count)
            deadline = time.time() + 60
            while saved_path.read_bytes().count(b"\n") < total_count:
                assert time.time() < deadline, f"the followers did not print {total_count} lines within 60 s"
                time.sleep(0.05)
        finally:
            follower.send_signal(signal_number)
            follower.wait()

    save_follower(5, 5, signal.SIGKILL)
    append_errors(7)
    save_follower(10, 15, signal.SIGINT)
    result = subprocess.run([BINARY, "search", "failed", "--from", saved_path, "-o", "ndjson"], capture_output=True)
    summary = json.loads(result.stdout.splitlines()[-1])
    return (
        "not `complete`, since the file has 15 of the 22 lines of its time",
        f"exit code {result.returncode}, {summary['status']}, {summary['count']}",
        summary["status"] != "complete",
    )


run_check(check)
