#!/usr/bin/env python3
"""`generate --live` overwrites an existing log that has the name of a later rotation.

--control gives the existing logs another name.
"""
import glob, os, re, subprocess, time
from cluster_support import BINARY, IS_CONTROL, format_time, run_reproduction


def reproduce(cluster):
    command = [BINARY, "generate", "--logs", f"{cluster.root}/logs", "--only", "0", "--gigabytes-per-day", "1", "--rotate", "2s", "--plain-files", "100"]
    now = int(time.time())
    subprocess.run([*command, "--since", format_time(now + 4), "--until", format_time(now + 14)], check=True)
    paths = []
    for path in glob.glob(f"{cluster.root}/logs/*/*"):
        os.remove(path)
        if re.search(r"\d{6}", os.path.basename(path)):
            paths.append(path + (".saved" if IS_CONTROL else ""))
            with open(paths[-1], "w") as file:
                file.write("existing line\n")
    assert paths, "the first run wrote no rotation"
    cluster.processes.append(subprocess.Popen([*command, "--history", "2s", "--live"]))
    time.sleep(10)
    overwritten = [os.path.basename(path) for path in paths if not os.path.exists(path) or open(path).read() != "existing line\n"]
    return not overwritten, "no existing log is overwritten", overwritten


run_reproduction(reproduce)
