"""1489. 16 followers of a node with 6,000 files evict each other's cursors from memory and from the state directory,
and miss lines without any fault.

Every second line reaches the disk 100 s after its timestamp. With `--control`, there are 4 followers.
"""

# seconds: 40
# varies: race

import json
import random
import signal
import subprocess
import time

from limit_cluster import Cluster, format_event, format_word, run_main

FILE_COUNT, WRITE_SECONDS = 6_000, 12


def reproduce(is_control):
    with Cluster(["n0", "n1"], defaults="limits.scan_threads = 2") as cluster:
        generator, followers, line_count = random.Random(1), [], 0
        paths = [cluster.get_log_path("n0", f"service-{format_word(index)}.log") for index in range(FILE_COUNT)] + [
            cluster.get_log_path("n1")
        ]
        for index, path in enumerate(paths):
            with open(path, "w") as file:
                file.write(format_event(time.time() - 1800, level="info", msg=f"boot {index}"))
        cluster.start_agents()
        cluster.wait_until_indexed()
        try:
            for index in range(4 if is_control else 16):
                with open(f"{cluster.root}/follower-{index}.ndjson", "wb") as output_file:
                    followers.append(
                        subprocess.Popen(
                            cluster.build_command("search", "tick", "--follow", "--coordinator", "n1"),
                            stdout=output_file,
                            stderr=subprocess.DEVNULL,
                        )
                    )
                time.sleep(0.2)
            time.sleep(5)
            end_time = time.time() + WRITE_SECONDS
            while time.time() < end_time:
                with open(generator.choice(paths), "a") as file:
                    file.write(
                        format_event(time.time() - 100 * (line_count % 2), level="info", msg=f"tick {line_count}")
                    )
                line_count += 1
                time.sleep(0.01)
            time.sleep(12)
            for follower in followers:
                follower.send_signal(signal.SIGINT)
            missed_counts, notices = [], set()
            for index, follower in enumerate(followers):
                follower.wait(30)
                with open(f"{cluster.root}/follower-{index}.ndjson") as output_file:
                    records = list(map(json.loads, output_file))
                missed_counts.append(
                    line_count - len({record["text"] for record in records if record["type"] == "line"})
                )
                notices.update(records[-1]["notices"][:1])
        finally:
            for follower in followers:
                follower.kill()
        peak_mb = cluster.get_peak_mb("n0")
    print(f"expected: each follower prints all {line_count} lines")
    print(f"observed: missed lines by follower {missed_counts}, agent peak {peak_mb} MB, notices {sorted(notices)[:1]}")
    return any(missed_counts)


run_main(reproduce)
