"""2346. Under logrotate's `shred` without `compress`, retention leaves permanent holes at the time of the rotation.

logrotate overwrites the oldest rotation with random bytes before it deletes it. The script queries meanwhile. The
control has no `shred`.
"""

# needs: logrotate
# varies: race

import subprocess
import time

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

LINE_COUNT = 50_000


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        start = get_micros() - 900 * 10**6
        cluster.start_agents()
        directives = ["rotate 2", "create", *["shred", "shredcycles 25"] * (not is_control)]
        with open(f"{cluster.root}/logrotate.conf", "w") as file:
            file.write("\n".join([f"{cluster.get_log_directory('worker')}/app.log {{", *directives, "}\n"]))
        for index in range(4):
            times = range(start + index * 10**8, start + index * 10**8 + LINE_COUNT * 1000, 1000)
            cluster.append_lines("worker", (format_line(micros, "item") for micros in times))
            cluster.run_query("stats")
            logrotate = subprocess.Popen(["logrotate", "--force", "--state", "/dev/null", file.name])
            cluster.clients.append(logrotate)
            while logrotate.poll() is None:
                cluster.run_query("stats")
            if logrotate.returncode:
                raise RuntimeError(f"logrotate exited with {logrotate.returncode}")
        cluster.append_lines("worker", [format_line(get_micros(), "reopened")])
        time.sleep(1.5)
        exit_code, records = cluster.run_query("search", "reopened", "--since", "5m")
        gaps = [gap for gap in records[-1]["coverage"]["nodes"][0]["gaps"] if gap["reason"] != "before_oldest_log"]
        return (
            exit_code == 0 and not gaps,
            "no gap in the last 5 minutes",
            f"exit code {exit_code}, {describe_summary(records[-1])}, {len(gaps)} gaps: {gaps[:1]}",
        )


run_reproduction(reproduce)
