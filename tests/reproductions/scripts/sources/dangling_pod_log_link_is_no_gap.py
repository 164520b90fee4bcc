"""1707. With Docker as the runtime (cri-dockerd), each file in /var/log/pods is a symlink into /var/lib/docker, which
the chart does not mount. The agent skips such links without a gap. The control lets the agent see their targets.
"""

# needs: root

import json
import os

from source_host import Container, create_single_node, format_time, get_root, run_command, run_main, write_file


def check_behaviour(is_control):
    container, container_id = Container("shop", "cart-0"), "ab" * 32
    target = f"{get_root()}/docker/containers/{container_id}/{container_id}-json.log"
    write_file(
        target,
        json.dumps({"log": "ERROR charge failed\n", "stream": "stdout", "time": format_time()}, separators=(",", ":"))
        + "\n",
    )
    os.remove(container.path)
    os.symlink(target, container.path)
    # The sample inventory also reads the journal, so the node has some log.
    write_file("/var/log/host.log", f"{format_time()} INFO booted\n")
    if not is_control:
        os.makedirs(f"{get_root()}/empty")
        run_command("mount", "--bind", f"{get_root()}/empty", f"{get_root()}/docker")
    fleet = create_single_node(['paths = ["/var/log/pods/*/*/*.log", "/var/log/host.log"]'])
    fleet.start_agent()
    result = fleet.search_lines("level:error")
    return (
        result.count == 1 or result.exit_code == 3,
        "1 line, or a gap",
        f"{result.describe()}, notices {result.summary['notices']}",
    )


run_main(check_behaviour)
