"""2680. An edit that shortens a log and loses no line leaves a hole if the log ends with a printed stack trace.

In the control, the log has no stack trace.
"""

import subprocess
import time

from fleet_support import IS_CONTROL, run_reproduction, write_log

LINE_COUNT = 500


def reproduce(fleet):
    fleet.deploy(["shop-1"])
    path = fleet.get_log_path("shop-1", "orders.log")
    write_log(path, [f"charged token=abcdef{number}" for number in range(LINE_COUNT)])
    fleet.search()
    time.sleep(2)
    if not IS_CONTROL:
        with open(path, "a") as file:
            file.write("java.lang.IllegalStateException: no price\n\tat com.shop.Orders.charge(Orders.java:42)\n")
    fleet.search()
    time.sleep(3)
    fleet.run_command("status", "--wait-indexed", "--config", fleet.get_client_config("admin"))
    assert fleet.search().status == "complete"
    subprocess.run(["sed", "-i", "s/abcdef/x/", path], check=True)
    is_complete = fleet.wait_for_complete_result(5)
    result = fleet.search()
    return is_complete and result.count_lines("charged") == LINE_COUNT, result.describe()


run_reproduction(reproduce)
