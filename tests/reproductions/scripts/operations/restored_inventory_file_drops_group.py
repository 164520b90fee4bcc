"""2675. The operator's machine is restored from a backup that precedes a pool's access group. After the manual's
`node pull` and `init`, an unrelated `user revoke` publishes the old sources, and a limited user reads the group's log.
No command mentions the group.

In the control, only the directory is restored, and the inventory file is current.
"""

import shutil
import time
from pathlib import Path

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until, write_log

POOL = '[pool.web]\nephemeral = true\n[[pool.web.source]]\npaths = ["*.log"]\n'


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, POOL)
    fleet.create_token("web")
    fleet.add_user("bob", "--groups", "default")
    fleet.add_user("eve")
    fleet.start_pool_agents("web-1")
    inventory_path = Path(f"{fleet.root}/inventory.toml")
    old_inventory = inventory_path.read_text()
    shutil.copytree(fleet.directory, f"{fleet.root}/backup")

    fleet.initialize(REGISTRARS, REGISTRARS, f'{POOL}[[pool.web.source]]\npaths = ["cards.log"]\ngroup = "payments"\n')
    fleet.run_operator_command("node", "publish")
    write_log(fleet.get_log_path("web-1", "cards.log"), ["card authorized"] * 5)
    assert wait_until(lambda: fleet.search().count_lines("card") == 5, 20)
    assert wait_until(lambda: fleet.search(user="bob").count_lines("card") == 0, 20)

    shutil.rmtree(fleet.directory)
    shutil.copytree(f"{fleet.root}/backup", fleet.directory)
    if not IS_CONTROL:
        inventory_path.write_text(old_inventory)
    commands = [["node", "pull"], ["init", "--inventory", str(inventory_path)], ["user", "revoke", "eve"]]
    output = "".join(fleet.run_operator_command(*command, check=False).output for command in commands)
    time.sleep(3)
    line_count = fleet.search(user="bob").count_lines("card")
    return (
        line_count == 0 or "payments" in output,
        f"a user of `default` reads {line_count} of 5 lines of `payments`; the commands printed {output!r}",
    )


run_reproduction(reproduce)
