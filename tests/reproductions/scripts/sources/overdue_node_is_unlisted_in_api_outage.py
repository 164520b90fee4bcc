"""1706. The registrars' watches report a new Node, and then the API server fails. The Node's agent cannot join, and
long after `join_timeout` the results are still complete without it. The control keeps the API server up, and starts no
agent.
"""

# needs: root
# seconds: 30

import time

from source_host import ApiServer, Container, KubernetesFleet, run_main


def check_behaviour(is_control):
    api = ApiServer()
    Container("shop", "cart-0").write_lines("ERROR charge failed")
    fleet = KubernetesFleet(api, 'join_timeout = "5s"')
    time.sleep(1)
    api.set_node("worker", "first", age=0)
    time.sleep(2)
    if not is_control:
        api.failure_code = 503
        fleet.spawn_agent("worker", *fleet.build_pool_arguments("worker", "first"))
    time.sleep(23)
    result = fleet.search_lines("failed")
    is_correct = result.count == 1 or result.exit_code == 3
    if is_control:
        is_correct &= {
            name: node["status"] for name, node in result.nodes.items() if node["status"] in ("missing", "partial")
        } == {"worker": "missing"}
    return (
        is_correct,
        "the Node is searched or `missing`, 20 s after `join_timeout`",
        f"{result.describe()}; the Node is {result.nodes.get('worker', {}).get('status', 'not listed')}",
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreachable"})
