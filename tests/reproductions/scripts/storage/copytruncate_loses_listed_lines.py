"""1527. Lines that the agent has returned, and that `copytruncate` then destroys, leave no `deleted` gap.

The lines arrive between the copy and the truncation. --control appends them before the copy. With --logrotate, the real
logrotate rotates a log of 300 MB under a steady writer, and its fsync of the copy is that interval.
"""

# varies: race

import os
import re
import shutil
import subprocess
import sys
import threading
import time

from single_node import (
    Cluster,
    append_lines,
    check_lost_window,
    count_window,
    create_lines,
    format_time,
    list_gaps,
    run_check,
    write_log,
)


def check(root, is_control):
    start_time, path = time.time() - 4000, f"{root}/logs/app.log"
    late_lines, window = create_lines(start_time + 3000, 200), (start_time + 3049.5, start_time + 3149.5)
    write_log(f"{path}.2", create_lines(start_time - 1000, 1000), start_time)
    write_log(path, create_lines(start_time, 3000) + late_lines * is_control)
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()
    shutil.copyfile(path, f"{path}.1")
    append_lines(path, late_lines * (not is_control))
    assert count_window(cluster, *window) == ("complete", 100, [])
    os.truncate(path, 0)
    append_lines(path, create_lines(start_time + 3200, 10))
    time.sleep(2)
    return check_lost_window(cluster, window, 100, is_intact_in_control=True)


def check_logrotate(root, is_control):
    path, is_done, returned_numbers = f"{root}/logs/app.log", threading.Event(), set()
    write_log(f"{path}.1", create_lines(time.time() - 9000, 1000), time.time() - 8000)
    write_log(path, create_lines(time.time() - 8000, 150000, "request done " + "padding " * 250, 0.01))
    with open(f"{root}/logrotate.conf", "w") as file:
        file.write(f"{path} {{\nrotate 5\n{'create' if is_control else 'copytruncate'}\n}}\n")
    cluster = Cluster(root, "agent", [path]).start_agent()
    cluster.wait_until_indexed()

    def search_numbers(limit):
        events, summary = cluster.run_query("search", "--since", "5m", "-n", limit, "tick")
        return {int(re.search(r"n=(\d+)", event["text"]).group(1)) for event in events}, summary

    def write_lines():
        for number in range(10**6):
            if is_done.wait(0.002):
                break
            append_lines(path, [f"{format_time(time.time())} INFO tick n={number}"])

    def run_queries():
        while not is_done.is_set():
            returned_numbers.update(search_numbers("200")[0])

    threads = [threading.Thread(target=target) for target in (write_lines, run_queries)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    result = subprocess.run(["logrotate", "-f", "-s", f"{root}/logrotate.state", f"{root}/logrotate.conf"])
    time.sleep(2)
    is_done.set()
    for thread in threads:
        thread.join()
    result.check_returncode()
    numbers, summary = search_numbers("all")
    lost_count = len(returned_numbers - numbers)
    is_correct = (
        not lost_count and summary["status"] == "complete" if is_control else not lost_count or bool(list_gaps(summary))
    )
    return (
        "no returned line is lost, or a gap",
        f"{lost_count} lost, status {summary['status']}, gaps {list_gaps(summary)}",
        is_correct,
    )


run_check(check_logrotate if "--logrotate" in sys.argv else check)
