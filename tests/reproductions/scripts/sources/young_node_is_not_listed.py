"""1401. A new Node runs a pod before its agent is ready, and results are complete without any mention of it.

In the control, the Node is older than `join_timeout`.
"""

# needs: root
# seconds: 20
from contextlib import suppress

from source_host import ApiServer, Container, KubernetesFleet, run_main, wait_until


def check_behaviour(is_control):
    api = ApiServer()
    Container("shop", "cart-0").write_lines("ERROR charge failed")
    api.set_node("worker", "first", age=3600 if is_control else 0)
    fleet = KubernetesFleet(api, 'join_timeout = "10m"')
    # This Node is overdue, so it shows when the registrars have read the Nodes.
    api.set_node("older", "second")
    wait_until("the registrars know the Nodes", lambda: "older" in fleet.search_lines("failed").nodes, 60)
    with suppress(TimeoutError):
        wait_until("the Node is listed", lambda: "worker" in fleet.search_lines("failed").nodes, 15)
    result = fleet.search_lines("failed")
    return "worker" in result.nodes, "the Node is listed", f"the result lists {sorted(result.nodes)}"


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreachable", "inventory"})
