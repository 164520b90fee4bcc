#!/usr/bin/env python3
"""With one node down, the error of a revoked user names only that node, not the revocation.

--control leaves all nodes running.
"""
from cluster_support import IS_CONTROL, run_reproduction


def reproduce(cluster):
    cluster.deploy(dict.fromkeys("abc"))
    cluster.add_user("alice")
    cluster.run_operator_command("user", "revoke", "alice")
    if not IS_CONTROL:
        cluster.stop_agents("c")
    errors = {cluster.run_query("search", "marker", user="alice").stderr for _ in range(5)}
    return all("revoked" in error or "unauthorized" in error for error in errors), "each error names the refusal", errors


run_reproduction(reproduce)
