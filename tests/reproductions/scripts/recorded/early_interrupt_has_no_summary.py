"""1433. A client that gets SIGINT while it loads its config is killed by the signal, without a summary.

The config is a FIFO, which makes that phase of about 10 ms last until the signal is sent. The control sends no signal.
"""

# varies: race

import os
import signal
import subprocess
import time

from recorded_cluster import MINUTE, SECOND, Cluster, format_event, get_past_second, run_main

LINE_COUNT = 500


def check_behaviour(is_control):
    with Cluster(["shop-1"]) as cluster:
        start = get_past_second(30 * MINUTE)
        cluster.append_lines(
            "shop-1",
            [format_event(start + number * SECOND, "shop", "request completed") for number in range(LINE_COUNT)],
        )
        cluster.start_agents()
        *command, config_path = cluster.build_command("search", "completed")
        fifo_path = config_path.replace("client.toml", "fifo.toml")
        os.mkfifo(fifo_path)
        client = cluster.start_process([*command, fifo_path], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        with open(fifo_path, "wb", buffering=0) as fifo, open(config_path, "rb") as config:
            fifo.write(config.read())
            if not is_control:
                client.send_signal(signal.SIGINT)
            time.sleep(0.2)
        stdout = client.communicate(timeout=30)[0]
    has_summary = b'"type":"summary"' in stdout
    return has_summary and client.returncode in (
        (0,) if is_control else (0, 3)
    ), f"the client's exit code is {client.returncode}, {'with' if has_summary else 'without'} a summary"


run_main(check_behaviour)
