"""1923. `stats --by user --top 3` is `complete` without the user who has by far the most events.

A load balancer spreads that user's requests over all nodes, among 5.6 million other users. --control has a tenth of the
others.
"""

# varies: race

import time

from limit_cluster import Cluster, describe_result, format_time, run_main

NODE_COUNT, BATCH_LENGTH = 16, 1000


def reproduce(is_control):
    batch_count = 35 if is_control else 350
    with Cluster([f"gateway-{index}" for index in range(NODE_COUNT)]) as cluster:
        start = time.time() - 1800
        for node_index, name in enumerate(cluster.node_names):
            with open(cluster.get_log_path(name), "w") as file:
                for batch in range(batch_count):
                    first = (node_index * batch_count + batch) * BATCH_LENGTH
                    users = [f"user-{number:07d}" for number in range(first, first + BATCH_LENGTH)]
                    users += {10: [users[0]] * 3, 20: ["user-scraper"]}.get(batch, [])
                    prefix = f'{{"time":"{format_time(start + batch)}","user":"'
                    file.write("".join(f'{prefix}{user}"}}\n' for user in users))
        cluster.start_agents()
        cluster.wait_until_indexed()
        result = cluster.collect_records("stats", "--by", "user", "--top", "3")
    rows = [(row["group"]["user"], row["count"], row["partial"]) for row in result["records"]]
    print(f"observed: user-scraper has {NODE_COUNT} events; rows {rows}; {describe_result(result)} {result['notices']}")
    return result["exit_code"] == 0 and rows[0][:2] != ("user-scraper", NODE_COUNT)


run_main(reproduce)
