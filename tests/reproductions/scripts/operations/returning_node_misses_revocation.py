"""1586. A node that was down during `user revoke` must get the revocation from its peers when it returns.

Two of the three registrars are down. The control leaves them running.
"""

# seconds: 50

from fleet_support import IS_CONTROL, REGISTRARS, run_reproduction, wait_until


def reproduce(fleet):
    fleet.deploy([*REGISTRARS, "payment-1", "payment-2"], REGISTRARS)
    fleet.add_user("alice")
    assert fleet.search(user="alice").status == "complete"
    fleet.stop_agents("payment-2", *([] if IS_CONTROL else REGISTRARS[1:]))
    revocation = fleet.run_operator_command("user", "revoke", "alice", check=False)
    assert revocation.returncode == 3 and not fleet.search("--coordinator", "payment-1", user="alice").texts
    fleet.start_agents("payment-2")
    is_refused = wait_until(lambda: not fleet.search("--coordinator", "payment-2", user="alice").texts, 40, 1)
    result = fleet.search("--coordinator", "payment-2", user="alice")
    return (
        is_refused,
        (
            f"the revoked user reads {len(result.texts)} "
            f"lines{'' if is_refused else ' 40 s after the node has returned'}: {result.describe()}"
        ),
    )


run_reproduction(reproduce)
