"""2102. In a log with whole seconds, the hole that `copytruncate` leaves ends just before the lines that it lost.

A busy log is rotated in the first second of a minute, and a query returns the lines between the copy and the
truncation. A window that starts at that minute is then `complete` and exact without them, and `--step 1m` marks the
previous row. The control's timestamps have microseconds.
"""

import os
import shutil
import time

from fault_cluster import Cluster, describe_summary, format_time, get_micros, run_reproduction

SECOND = 10**6
LINE_COUNT = 100


def reproduce(is_control):
    with Cluster(["worker"]) as cluster:
        path = f"{cluster.get_log_directory('worker')}/app.log"
        minute = (get_micros() // (60 * SECOND) - 1) * 60 * SECOND

        def append_lines(word, start):
            times = [format_time(start + index * 1000) for index in range(LINE_COUNT)]
            times = times if is_control else [text[:19] + "Z" for text in times]
            cluster.append_lines("worker", (f"{text} INFO {word} {index}\n" for index, text in enumerate(times)))

        def count_lost_lines():
            exit_code, records = cluster.run_query("stats", "lost", "--since", format_time(minute))
            return exit_code, records[-1]

        append_lines("earlier", minute - 30 * SECOND)
        cluster.start_agents()
        cluster.wait_until_indexed()
        append_lines("copied", minute)
        shutil.copyfile(path, f"{path}.1")
        append_lines("lost", minute + 200_000)
        if count_lost_lines()[1]["count"]["total"] != LINE_COUNT:
            raise RuntimeError("the agent has not listed the lines before the truncation")
        os.truncate(path, 0)
        append_lines("later", minute + 400_000)
        time.sleep(1)
        exit_code, summary = count_lost_lines()
        records = cluster.run_query("stats", "lost", "--step", "1m", "--since", format_time(minute - 60 * SECOND))[1]
        rows = [(row["time"][11:16], row["partial"]) for row in records[:2]]
        gaps = [
            (it["from"], it["to"]) for it in records[-1]["coverage"]["nodes"][0]["gaps"] if it["reason"] == "deleted"
        ]
        return (
            exit_code == 3 and rows[1][1],
            f"exit code 3 from {format_time(minute)} on, where {LINE_COUNT} counted lines were destroyed",
            f"exit code {exit_code}, {describe_summary(summary)}, partial rows: {rows}, holes: {gaps}",
        )


run_reproduction(reproduce)
