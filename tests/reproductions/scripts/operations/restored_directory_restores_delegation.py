"""1605. After a restore and `node pull`, a renewal must not give back a delegation that `--no-delegate` has removed
since the backup.

The control restores nothing.
"""

import subprocess

from fleet_support import IS_CONTROL, run_reproduction


def reproduce(fleet):
    fleet.deploy(["node-1", "node-2"])
    fleet.add_user("portal", "--delegate", "oidc")
    subprocess.run(["cp", "-a", fleet.directory, f"{fleet.root}/backup"], check=True)
    fleet.add_user("portal", "--no-delegate")
    if not IS_CONTROL:
        fleet.directory = f"{fleet.root}/backup"
        fleet.run_operator_command("node", "pull")
    renewal = fleet.run_operator_command("user", "add", "portal", "--all-groups", check=False)
    has_delegation = renewal.returncode == 0 and "can sign people in" in renewal.output
    return (
        not has_delegation,
        f"the renewal exits with {renewal.returncode}, and the credential has a delegation: {has_delegation}",
    )


run_reproduction(reproduce)
