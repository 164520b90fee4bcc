"""2301. A Node's agent starts once without its state directory, as if its volume were not mounted, and then with it.

The first start replaces the member, so the registrars refuse the original key at every later start.
In the control, no agent starts while the directory is absent.
"""

# needs: root
# seconds: 20
import os
import select
import shutil

from source_host import ApiServer, Container, KubernetesFleet, run_main


def check_behaviour(is_control):
    api = ApiServer()
    Container("shop", "cart-0").write_lines("ERROR charge failed")
    api.set_node("worker", "first")
    fleet = KubernetesFleet(api)

    def try_start_agent():
        fleet.spawn_agent("worker", *fleet.build_pool_arguments("worker", "first"))
        output = fleet.agents["worker"].stdout
        return bool(select.select([output], [], [], 15)[0]) and output.readline() == b"ready\n"

    fleet.start_pool_agent("worker", "first")
    fleet.stop_agent("worker")
    state_directory = f"{fleet.root}/state-worker"
    os.rename(state_directory, f"{fleet.root}/volume")
    if not is_control:
        try_start_agent()
        fleet.stop_agent("worker")
        shutil.rmtree(state_directory)
    os.rename(f"{fleet.root}/volume", state_directory)
    # The kubelet restarts a container that exits.
    any(try_start_agent() for _ in range(3))
    result = fleet.search_lines("failed")
    return (
        result.count == 1,
        "the Node's line",
        f"{result.describe()}; its agent says {fleet.read_stderr('worker')[-160:]!r}",
    )


run_main(check_behaviour)
