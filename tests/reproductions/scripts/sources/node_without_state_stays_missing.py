"""1435. A Node that loses /var/lib/insitu stays missing, although its new agent has the same Node's token.

The control keeps the state.
"""

# needs: root
# varies: race
import select
import shutil

from source_host import ApiServer, Container, KubernetesFleet, run_main


def check_behaviour(is_control):
    api = ApiServer()
    Container("shop", "cart-0").write_lines("ERROR charge failed")
    api.set_node("worker", "first", age=0)
    fleet = KubernetesFleet(api)
    fleet.start_pool_agent("worker", "first")
    fleet.stop_agent("worker")
    if not is_control:
        shutil.rmtree(f"{fleet.root}/state-worker")
    fleet.spawn_agent("worker", *fleet.build_pool_arguments("worker", "first"))
    select.select([fleet.agents["worker"].stdout], [], [], 30)
    result = fleet.search_lines("failed")
    return (
        result.count == 1,
        "the Node's line",
        f"{result.describe()}; its agent says {fleet.read_stderr('worker')[-200:]!r}",
    )


run_main(check_behaviour, allowed_control_marks={"partial", "inexact", "unreachable", "inventory"})
