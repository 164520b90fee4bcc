"""1807. With many silent nodes, the search for another route starts too late, so a region that all peers reach is named
`stalled`.

Two regions of 40 nodes are 20 ms apart. The coordinator's own link to the far region goes down, and all other nodes of
its region still reach it. The control has two regions of 30 nodes, whose searches start sooner.
"""

# needs: root, tun
# seconds: 80
# stall timeout: default
# varies: race

import time

from network_fleet import DROP, README_QUERY, Fleet, list_failed_nodes, run_reproduction


def reproduce(is_control):
    near, far = (
        [f"{service}-{index}" for index in range(30 if is_control else 40)] for service in ("checkout", "payment")
    )
    with Fleet(near + far, regions={**dict.fromkeys(near, "us"), **dict.fromkeys(far, "eu")}) as fleet:
        fleet.set_links(near, far, delay=0.010)
        for name in near + far:
            fleet.log_event(name, "retrying", 1)
        fleet.start_agents()
        fleet.set_coordinators(near[:1])
        # A late ping of the start counts for a minute.
        time.sleep(65)
        fleet.run_complete_query("traces", README_QUERY, "--since", "1h")
        fleet.set_links(near[:1], far, action=DROP)
        start, failures = time.time(), []
        while (seconds := time.time() - start) < 5:
            failed = list_failed_nodes(fleet.run_query("traces", README_QUERY, "--since", "1h", "--revisions")[-1])
            failures += [f"{len(failed)} {set(failed.values())} at {seconds:.1f} s"] * bool(failed)
            time.sleep(0.3)
        return (
            not failures,
            "every result is complete, since the coordinator's peers reach every node",
            f"{len(failures)} results name nodes: {failures}",
        )


run_reproduction(reproduce)
