"""1523. Repeating `patterns` on unchanged logs gives different rows and counts, all `complete`.

One message has two variable words without digits. It is a warning for half of the users. --control logs it only as
INFO.
"""

import itertools
import time

from single_node import Cluster, format_time, run_check, write_log

USERS = [
    "alice",
    "bob",
    "carol",
    "dave",
    "erin",
    "frank",
    "grace",
    "heidi",
    "ivan",
    "judy",
    "kate",
    "leo",
    "mia",
    "nick",
    "olga",
    "pete",
    "rosa",
    "sam",
    "tina",
    "uma",
]
REGIONS = ["paris", "london", "tokyo", "sydney", "oslo", "madrid", "lima", "cairo"]


def check(root, is_control):
    start_time = time.time() - 1800
    events = list(itertools.product(range(5), USERS, REGIONS))

    def get_level(user):
        return "WARN" if user in USERS[10:] and not is_control else "INFO"

    write_log(
        f"{root}/logs/app.log",
        [
            f"{format_time(start_time + index)} {get_level(user)} routed request of {user} to region {region} "
            f"successfully"
            for index, (_, user, region) in enumerate(events)
        ],
        start_time + len(events),
    )
    cluster = Cluster(root, "agent", [f"{root}/logs/app.log"]).start_agent()
    cluster.wait_until_indexed()
    results = set()
    for _ in range(30):
        rows, summary = cluster.run_query("patterns")
        assert summary["status"] == "complete"
        results.add(tuple(sorted((row["template"], row["count"]) for row in rows)))
    counts = sorted({tuple(sorted((count for _, count in result), reverse=True)) for result in results})
    return (
        "1 distinct result in 30 runs",
        f"{len(results)} distinct results, with the row counts {counts}",
        len(results) == 1,
    )


run_check(check)
