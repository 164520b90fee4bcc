"""1710. The operator retires a Node's member. Later a new Node gets the same name, as happens where names follow
addresses. Its agent is refused, and no result names it as missing. The control gives the new Node another name, and
starts no agent on it.
"""

# needs: root
# seconds: 20

import time

from source_host import ApiServer, Container, KubernetesFleet, run_main


def check_behaviour(is_control):
    api, container = ApiServer(), Container("shop", "cart-0")
    container.write_lines("INFO started")
    fleet, name = KubernetesFleet(api, 'join_timeout = "2s"'), "ip-10-0-0-5"
    api.set_node(name, "first", age=0)
    fleet.start_pool_agent(name, "first")
    fleet.stop_agent(name)
    fleet.run_operator_command("node", "retire", name)
    api.change_object("nodes", name, None)
    time.sleep(3)
    new_name, since = "ip-10-0-0-6" if is_control else name, int(time.time())
    api.set_node(new_name, "second", age=0)
    if not is_control:
        fleet.spawn_agent(
            name,
            *[
                argument.replace(f"state-{name}", "state-second")
                for argument in fleet.build_pool_arguments(name, "second")
            ],
        )
    time.sleep(12)
    container.write_lines("ERROR charge failed")
    result = fleet.search_lines("failed", f"--since={since}")
    status = result.nodes.get(new_name, {}).get("status")
    is_correct = result.count == 1 or result.exit_code == 3
    if is_control:
        is_correct &= status == "missing" and all(
            node["status"] not in ("missing", "partial")
            for node_name, node in result.nodes.items()
            if node_name != new_name
        )
    return (
        is_correct,
        "the new Node is searched or `missing`, 10 s after `join_timeout`",
        f"{result.describe()}; the Node is {status}",
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreachable"})
