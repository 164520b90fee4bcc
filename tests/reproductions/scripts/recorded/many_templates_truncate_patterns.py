"""1438. `patterns` is `truncated` on a node with over 100,000 templates, although ten of them have most of the lines.

The control has 1,000 rare templates.
"""

import random

from recorded_cluster import MILLISECOND, MINUTE, Cluster, format_time, get_past_second, run_main


def check_behaviour(is_control):
    generator, start = random.Random(1), get_past_second(30 * MINUTE)
    rare_count = 1_000 if is_control else 140_000
    messages = [
        " ".join("".join(generator.choices("ghijklmnopqrstuvwxyz", k=7)) for _ in range(4))
        for _ in range(rare_count + 10)
    ]
    messages += messages[:10] * 20_000
    generator.shuffle(messages)
    with Cluster(["shop-1"]) as cluster:
        cluster.append_lines(
            "shop-1",
            (f"{format_time(start + index * MILLISECOND)} INFO {message}" for index, message in enumerate(messages)),
        )
        cluster.start_agents()
        result = cluster.run_query("patterns", "--since", "1h", "--timeout", "180s")
    return (
        result.status == "complete",
        f"{rare_count} rare templates give {result.describe_count()}: {result.summary.get('reason')}",
    )


run_main(check_behaviour)
