"""2680. A shorter edit of a log that ends with stack traces is a hole only if it has lost one of them.

The edit deletes the second of two equal stack traces, which arrive in two writes. With `--restart`, it deletes none,
and the agent is stopped meanwhile. In the control, it deletes none.
"""

import subprocess
import sys
import time

from fleet_support import IS_CONTROL, run_reproduction, write_log

STACK_TRACE = "java.lang.IllegalStateException: no price\n\tat com.shop.Orders.charge(Orders.java:42)\n"
LINE_COUNT = 500


def reproduce(fleet):
    restarts = "--restart" in sys.argv and not IS_CONTROL
    loses_lines = not restarts and not IS_CONTROL
    fleet.deploy(["shop-1"])
    path = fleet.get_log_path("shop-1", "orders.log")
    write_log(path, [f"charged token=abcdef{number}" for number in range(LINE_COUNT)])
    fleet.search()
    time.sleep(2)
    for text in [STACK_TRACE] * 2 if loses_lines else [STACK_TRACE * 2]:
        with open(path, "a") as file:
            file.write(text)
        fleet.search()
        time.sleep(3)
        fleet.run_command("status", "--wait-indexed", "--config", fleet.get_client_config("admin"))
        assert fleet.search().status == "complete"
    deletion = f"; {LINE_COUNT + 3},$d" if loses_lines else ""
    if restarts:
        fleet.stop_agents("shop-1")
    subprocess.run(["sed", "-i", f"s/abcdef/x/{deletion}", path], check=True)
    if restarts:
        fleet.start_agents("shop-1")
    is_complete = fleet.wait_for_complete_result(5)
    return is_complete != loses_lines, fleet.search().describe()


run_reproduction(reproduce)
