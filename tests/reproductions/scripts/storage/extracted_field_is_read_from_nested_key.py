"""1512. With the index, `stats --by FIELD` takes a nested JSON key's value for a field of the source's `extract`.

The source extracts `user` from the inside of a word of the message. Each record also has `db.user`. --control names
that key `db.role`.
"""

import json
import random
import time

from single_node import Cluster, format_time, run_check, write_log


def check(root, is_control):
    rng, start_time = random.Random(1), time.time() - 1800
    # Over 6,000 distinct values leave the field without a column.
    users = [f"{rng.getrandbits(120):x}" for _ in range(12000)] + ["badc0ffee"] * 500
    rng.shuffle(users)
    records = [
        {
            "time": format_time(start_time + index / 20, 3),
            "level": "info",
            "msg": f"login of U{user}",
            "db": {"role" if is_control else "user": "app"},
        }
        for index, user in enumerate(users)
    ]
    write_log(
        f"{root}/logs/app.log", [json.dumps(record, separators=(",", ":")) for record in records], start_time + 700
    )
    cluster = Cluster(
        root, "indexed", [f"{root}/logs/*.log"], source=r"extract = ['login of U(?<user>\w+)']"
    ).start_agent()
    cluster.wait_until_indexed()
    rows, summary = cluster.run_query("stats", "--by", "user", "--top", "1")
    observed = (
        summary["status"],
        [(row["group"]["user"], row["count"]) for row in rows],
        cluster.count_events("user:app")[1],
    )
    expected = ("complete", [("badc0ffee", 500)], 0)
    return f"(status, top group, count of user:app) = {expected}", observed, observed == expected


run_check(check)
