"""1718. A service prints JSON that has `_SYSTEMD_UNIT`, as a log shipper does with an entry that it cannot deliver.
`unit` then names that unit. The control names the member differently.
"""

# needs: root, journald

import json
import time

from source_host import Journald, create_single_node, run_main, set_unit


def check_behaviour(is_control):
    set_unit("shipper.service")
    journald = Journald().start()
    fleet = create_single_node(["journal = true"])
    fleet.start_agent()
    output = journald.open_output("shipper")
    output.sendall(
        json.dumps(
            {"level": "error", "msg": "dropped", "origin" if is_control else "_SYSTEMD_UNIT": "payment.service"}
        ).encode()
        + b"\n"
    )
    time.sleep(0.3)
    journald.run_action("--sync")
    result = fleet.search_lines("unit:payment.service")
    groups = [
        record["group"]
        for record in fleet.run_query("stats", "dropped", "--by=unit", "--since=1h").records
        if record["type"] == "row"
    ]
    return (
        result.count == 0 and groups == [{"unit": "shipper.service"}],
        "the entry has only the unit shipper.service",
        f"unit:payment.service: {result.describe()}; --by unit: {groups}",
    )


run_main(check_behaviour)
