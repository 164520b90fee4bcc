"""2678. An ephemeral pool is removed to withdraw its tokens, as the manual says. The `node leave` of a member's reboot
then retires it for good, and `node reconcile` cannot remove a crashed one. So results are `partial`.

In the control, the pool stays.
"""

from fleet_support import IS_CONTROL, REGISTRARS, get_last_line, run_reproduction, write_log

OLD_POOL, NEW_POOL = "[pool.web]\nephemeral = true\n", "[pool.web2]\nephemeral = true\n"


def reproduce(fleet):
    fleet.deploy(REGISTRARS, REGISTRARS, OLD_POOL)
    fleet.create_token("web")
    for machine in ["web-1", "web-2", "web-3"]:
        write_log(fleet.get_log_path(machine), [f"line of {machine}"])
    fleet.start_pool_agents("web-1", "web-2", "web-3")
    fleet.initialize(REGISTRARS, REGISTRARS, NEW_POOL + OLD_POOL * IS_CONTROL)
    fleet.run_operator_command("node", "publish")
    outputs = [fleet.leave_pool("web-1").output]
    fleet.stop_agents("web-1", "web-2", signal_number=9)
    fleet.spawn_pool_agent("web-1")
    has_returned = fleet.wait_until_ready("web-1")
    outputs.append(fleet.reconcile_pool(["web-1", "web-3"], check=False).output)
    return (
        has_returned and fleet.wait_for_complete_result(5),
        f"{[get_last_line(output) for output in outputs]}; {fleet.search().describe()}",
    )


run_reproduction(reproduce)
