"""1593. Content that was seen in a group must stay in it under any name, also after a rollback.

While 0.3.0 runs, a grouped log without timestamps is archived with `cp` and `rm` into another source. The check runs
after the second upgrade. The control runs 0.4.0 throughout.
"""

# needs: old-binary

import os
import shutil
import time

from fleet_support import BINARY, IS_CONTROL, OLD_BINARY, run_reproduction

SOURCES = 'source = [{ paths = ["payments/cards.log"], group = "payments" }, { paths = ["app.log", "archive/*"] }]'


def reproduce(fleet):
    path, archive_path = (
        fleet.get_log_path("node-1", "payments/cards.log"),
        fleet.get_log_path("node-1", "archive/cards.txt"),
    )
    for directory in map(os.path.dirname, [path, archive_path]):
        os.makedirs(directory)
    with open(path, "w") as file:
        file.writelines(f"secret card {index}\n" for index in range(5))
    fleet.deploy(["node-1", "node-2"], settings={"node-1": SOURCES})
    fleet.add_user("bob", "--groups", "default")
    time.sleep(3)
    assert fleet.search().count_lines("secret") == 5 and fleet.search(user="bob").count_lines("secret") == 0
    fleet.stop_agents("node-1")
    fleet.start_agents("node-1", binary=BINARY if IS_CONTROL else OLD_BINARY)
    time.sleep(3)
    shutil.copy(path, archive_path)
    os.remove(path)
    fleet.search()
    time.sleep(3)
    fleet.stop_agents("node-1")
    fleet.start_agents("node-1")
    time.sleep(3)
    result = fleet.search(user="bob")
    return (
        result.count_lines("secret") == 0,
        f"on 0.4.0, a user without the group reads {result.count_lines('secret')} of its 5 lines: {result.describe()}",
    )


run_reproduction(reproduce)
