"""1601. A listed machine that has not joined is `missing` until a later file lacks it, and can join afterwards.

The pool has the default `ephemeral = false`. The control has `ephemeral = true`.
"""

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, "[pool.web]\n" + "ephemeral = true\n" * IS_CONTROL)
    fleet.create_token("web")
    fleet.start_pool_agents("web-1")
    fleet.reconcile_pool(["web-1", "web-2"])
    assert fleet.search().nodes["web-2"]["status"] == "missing"
    output = fleet.reconcile_pool(["web-1"]).output.splitlines()[0]
    result = fleet.run_query("search", "*", "--since", "7d", "--until", "2m")
    fleet.spawn_pool_agent("web-2")
    has_joined = fleet.wait_until_ready("web-2", 15)
    join_text = "ready" if has_joined else get_last_line(fleet.read_diagnostics("web-2"))
    return (
        has_joined and result.status == "complete",
        f"{output}; a later join: {join_text}; a window before the machine existed: {result.describe()}",
    )


run_reproduction(reproduce)
