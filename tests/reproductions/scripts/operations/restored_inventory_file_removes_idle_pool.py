"""2852. After a restore, the inventory file lacks a pool that is newer than the backup and is scaled to zero. `init`
removes it without the warning that the manual promises, and an unrelated `user revoke` publishes that. Its machines
then cannot join.

In the control, only the directory is restored, and the inventory file is current.
"""

# seconds: 10

import shutil

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction

OLD_POOLS = "[pool.web]\nephemeral = true\n"
NEW_POOLS = f"{OLD_POOLS}[pool.batch]\nephemeral = true\n"


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, OLD_POOLS)
    fleet.add_user("eve")
    shutil.copytree(fleet.directory, f"{fleet.root}/backup")
    fleet.initialize(REGISTRARS, REGISTRARS, NEW_POOLS)
    fleet.run_operator_command("node", "publish")
    fleet.create_token("batch")
    shutil.rmtree(fleet.directory)
    shutil.copytree(f"{fleet.root}/backup", fleet.directory)
    fleet.run_operator_command("node", "pull")
    result = fleet.initialize(REGISTRARS, REGISTRARS, NEW_POOLS if IS_CONTROL else OLD_POOLS, check=False)
    fleet.run_operator_command("user", "revoke", "eve")
    fleet.spawn_pool_agent("batch-1", pool="batch")
    has_joined = fleet.wait_until_ready("batch-1")
    return (
        has_joined or "batch" in result.output,
        f"`init` warned {result.stderr!r}; joined: {has_joined}; {get_last_line(fleet.read_diagnostics('batch-1'))}",
    )


run_reproduction(reproduce)
