"""1434. In a partition of 5 and 7 nodes, a client that reaches all of them sometimes gets only the smaller side.

The control has a smaller side of one node.
"""

# needs: root, tun
# stall timeout: default
# varies: race
from network_fleet import RESET, Fleet, list_failed_nodes, run_reproduction

NODE_COUNT, QUERY_COUNT = 12, 60


def reproduce(is_control):
    names = [f"shop-{index}" for index in range(NODE_COUNT)]
    minority = names[: 1 if is_control else 5]
    with Fleet(names) as fleet:
        fleet.start_agents()
        fleet.set_links(minority, names[len(minority) :], action=RESET)
        summaries = [fleet.run_query("search", "failed", "--stall-timeout", "10s")[-1] for _ in range(QUERY_COUNT)]
        minority_count = sum(len(list_failed_nodes(summary)) > NODE_COUNT / 2 for summary in summaries)
        return (
            minority_count == 0,
            "each result covers the larger side",
            f"{minority_count} of {QUERY_COUNT} cover only the smaller",
        )


run_reproduction(reproduce)
