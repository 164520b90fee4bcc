"""2107. Under logrotate's `compress` and `shred`, each rotation leaves a permanent hole, although no line is lost.

logrotate overwrites the plain rotation with random bytes once the archive is whole, and then deletes it. The script
queries meanwhile. The control has no `shred`.
"""

# needs: logrotate

import subprocess

from fault_cluster import Cluster, describe_summary, format_line, get_micros, run_reproduction

LINE_COUNT = 100_000


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        start = get_micros() - 600 * 10**6
        cluster.append_lines("worker", (format_line(start + it * 1000, f"item {it}") for it in range(LINE_COUNT)))
        cluster.start_agents()
        cluster.wait_until_indexed()
        directives = ["rotate 9", "create", "compress", *["shred", "shredcycles 25"] * (not is_control)]
        with open(f"{cluster.root}/logrotate.conf", "w") as file:
            file.write("\n".join([f"{cluster.get_log_directory('worker')}/app.log {{", *directives, "}\n"]))
        logrotate = subprocess.Popen(["logrotate", "--force", "--state", "/dev/null", file.name])
        cluster.clients.append(logrotate)
        complete_counts = set()
        while logrotate.poll() is None:
            exit_code, records = cluster.run_query("stats")
            complete_counts.update([records[-1]["count"]["total"]] * (exit_code == 0))
        if logrotate.returncode:
            raise RuntimeError(f"logrotate exited with {logrotate.returncode}")
        cluster.append_lines("worker", [format_line(get_micros(), "reopened")])
        exit_code, records = cluster.run_query("search", "item", "--limit", "0")
        gaps = [gap for gap in records[-1]["coverage"]["nodes"][0]["gaps"] if gap["reason"] != "before_oldest_log"]
        return (
            exit_code == 0 and not gaps and complete_counts <= {LINE_COUNT},
            f"{LINE_COUNT} events during the rotation, and no gap after it",
            (
                f"complete counts during the rotation: {sorted(complete_counts)}; after it: exit code {exit_code}, "
                f"{describe_summary(records[-1])}, {len(gaps)} gaps: {gaps[:1]}"
            ),
        )


run_reproduction(reproduce)
