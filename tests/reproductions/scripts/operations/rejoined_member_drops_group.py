"""2562. A pool's member that loses its state and joins again gets no groups back, although all its keepers answer.

A grouped log has moved to a neutral name. A user of `default` must not read it. The control keeps the state.
"""
# seconds: 15
# varies: race

import os
import shutil
from pathlib import Path

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until, write_log

LINE_COUNT = 50


def reproduce(fleet):
    logs = f"{fleet.root}/logs/web-1"
    pool = (
        f'[pool.web]\nephemeral = true\n[[pool.web.source]]\npaths = ["{logs}/payments/*"]\ngroup = "payments"\n'
        f'[[pool.web.source]]\npaths = ["{logs}/archive/*"]\n'
    )
    fleet.deploy(REGISTRARS, REGISTRARS, pool)
    fleet.add_user("bob", "--groups", "default")
    fleet.create_token("web")
    write_log(f"{logs}/payments/cards.log", [f"card number {index}" for index in range(LINE_COUNT)])
    os.makedirs(f"{logs}/archive")
    fleet.start_pool_agents("web-1")

    def has_group_backup(name):
        path = Path(f"{fleet.root}/state/{name}/files/log-records-v1")
        return path.exists() and b"payments" in path.read_bytes()

    assert wait_until(lambda: any(map(has_group_backup, REGISTRARS)), 60), "no peer has stored the groups of web-1"
    os.rename(f"{logs}/payments/cards.log", f"{logs}/archive/saved.log")
    assert fleet.search(user="bob").count_lines("card number") == 0
    fleet.stop_agents("web-1")
    if not IS_CONTROL:
        shutil.rmtree(f"{fleet.root}/state/web-1")
    # The name of a member without its credential is free only after its termination.
    fleet.reconcile_pool(["web-2"], check=False)
    fleet.start_pool_agents("web-1")
    assert wait_until(lambda: fleet.search().count_lines("card number") == LINE_COUNT, 20), "web-1 is not searched"

    def is_closed():
        result = fleet.search(user="bob")
        return result.nodes["web-1"]["status"] != "missing" and result.count_lines("card number") == 0

    wait_until(is_closed, 5)
    result = fleet.search(user="bob")
    line_count = result.count_lines("card number")
    return line_count == 0, f"bob reads {line_count} lines of the group: {result.describe()}"


run_reproduction(reproduce)
