"""2366. `--from` calls the whole output of an earlier release's `search --follow` truncated.

An error gets its stack trace after the follower has printed it. Releases up to 0.4.0 print the rest as a record that
their `returned` does not count. With --control, no stack trace follows.
"""

# needs: previous-binary

import os
import signal
import subprocess

from trace_cluster import Cluster, describe_count, format_time, get_current_time, run_main, wait_until


def check_behaviour(is_control):
    binary = os.environ["INSITU_BINARY"]
    os.environ["INSITU_BINARY"] = os.environ["INSITU_PREVIOUS_BINARY"]
    with Cluster(["node-1"]) as cluster:
        path = f"{cluster.root}/saved.ndjson"

        def append_until_printed(lines, text):
            cluster.append_lines("node-1", lines)
            wait_until(lambda: text in open(path).read(), f"the follower has printed {text}")

        def format_error(message):
            return f"{format_time(get_current_time(), 3)} ERROR [main] com.example.Payment - {message}"

        cluster.append_lines("node-1", [format_error("first failure")])
        cluster.start_agents()
        config = f"{cluster.root}/cluster/users/admin/client.toml"
        with open(path, "wb") as file:
            command = [cluster.binary, "search", "level:error", "--follow", "-o", "ndjson", "--config", config]
            follower = subprocess.Popen(command, stdout=file, stderr=subprocess.DEVNULL)
        try:
            append_until_printed([], "first failure")
            append_until_printed([format_error("second failure")], "second failure")
            if not is_control:
                append_until_printed(["java.lang.IllegalStateException: no", "\tat a.B.c(B.java:1)"], "B.java")
        finally:
            follower.send_signal(signal.SIGINT)
        if follower.wait() != 0:
            raise RuntimeError(f"the follower exited with {follower.returncode}")
        cluster.binary = binary
        summary = cluster.run_query("search", "failure", "--from", path)[1]
    return summary["status"] == "complete", f"{describe_count(summary)}: {summary.get('reason')}"


run_main(check_behaviour)
