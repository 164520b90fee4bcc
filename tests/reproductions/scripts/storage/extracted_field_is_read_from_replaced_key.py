"""2002. With the index, `stats --by FIELD` takes the value of a top-level JSON key that a group of `extract` replaces.

Each record has `"user":"-"`, and the source extracts `user` from the message. With --docker the field is `stream`, and
the key is that of Docker's envelope. --control turns the index off.
"""

import json
import random
import sys
import time

from single_node import Cluster, format_time, run_check, write_log


def format_record(timestamp, value):
    if "--docker" in sys.argv:
        record = {"log": f"INFO login of U{value}\n", "stream": "stdout", "time": timestamp}
    else:
        record = {"time": timestamp, "level": "info", "msg": f"login of U{value}", "user": "-"}
    return json.dumps(record, separators=(",", ":"))


def check(root, is_control):
    rng, start_time = random.Random(1), time.time() - 1800
    field = "stream" if "--docker" in sys.argv else "user"
    # Over 6,000 distinct values leave the field without a column.
    values = [f"{rng.getrandbits(120):x}" for _ in range(12000)] + ["badc0ffee"] * 500
    rng.shuffle(values)
    lines = [format_record(format_time(start_time + index / 20, 3), value) for index, value in enumerate(values)]
    write_log(f"{root}/logs/app.log", lines, start_time + 700)
    settings, source = "index.enabled = false" * is_control, rf"extract = ['login of U(?<{field}>\w+)']"
    cluster = Cluster(root, "node", [f"{root}/logs/*.log"], settings, source).start_agent()
    cluster.wait_until_indexed()
    rows, summary = cluster.run_query("stats", "--by", field, "--top", "1")
    observed = (summary["status"], [(row["group"][field], row["count"]) for row in rows])
    expected = ("complete", [("badc0ffee", 500)])
    return f"(status, top group) = {expected}", observed, observed == expected


run_check(check)
