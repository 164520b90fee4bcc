"""1524. With the index, a numeric comparison misses the numbers of a list whose first element starts with a letter.

Values have the form `tcp:41234, 52345`. --control writes them as `41234, 52345`. An unindexed agent must give the same
count.
"""

import json
import random
import time

from single_node import Cluster, format_time, run_check, write_log


def check(root, is_control):
    rng, start_time = random.Random(1), time.time() - 1800
    records = [
        {
            "time": format_time(start_time + index / 10, 3),
            "level": "info",
            "msg": "opened",
            "ports": f"{'' if is_control else 'tcp:'}{rng.randrange(1024, 40000)}, {rng.randrange(1024, 65536)}",
        }
        for index in range(9000)
    ]
    write_log(f"{root}/logs/app.log", [json.dumps(record) for record in records], start_time + 900)
    results = []
    for name, settings in [("reference", "index.enabled = false"), ("indexed", "")]:
        cluster = Cluster(root, name, [f"{root}/logs/app.log"], settings).start_agent()
        cluster.wait_until_indexed()
        results.append(cluster.count_events("ports>60000"))
    expected = ("complete", sum(int(record["ports"].split(", ")[1]) > 60000 for record in records))
    return f"{expected} without and with the index", results, results == [expected, expected]


run_check(check)
